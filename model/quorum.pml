/* Member sets as bit masks, and the configurations of one membership change. */

#include "rules.pml"

#define BIT(member) (1 << (member))
#define HAS_BIT(mask, member) (((mask) & BIT(member)) != 0)
#define HAS_TWO_BITS(mask) (((mask) & ((mask) - 1)) != 0)

/* Membership versions. Member 3 replaces REPLACED_MEMBER, if that is defined. */
#define INITIAL 0
#define JOINT 1
#define FINAL 2

#define OLD_VOTERS 7
#ifdef REPLACED_MEMBER
#define MEMBER_COUNT 4
#define NEW_VOTERS (15 - BIT(REPLACED_MEMBER))
#else
#define MEMBER_COUNT 3
#define NEW_VOTERS OLD_VOTERS
#endif

#define VOTERS(version) \
  (((version) != FINAL -> OLD_VOTERS : 0) | ((version) != INITIAL -> NEW_VOTERS : 0))
#define HAS_QUORUM(mask, version) \
  (((version) == FINAL || HAS_TWO_BITS((mask) & OLD_VOTERS)) && \
   ((version) == INITIAL || HAS_TWO_BITS((mask) & NEW_VOTERS)))

/* Expand to one option of a `do` for each member, or for each index up to 4. */
#ifdef REPLACED_MEMBER
#define FOR_EACH_MEMBER(action) :: action(0) :: action(1) :: action(2) :: action(3)
#else
#define FOR_EACH_MEMBER(action) :: action(0) :: action(1) :: action(2)
#endif
#define FOR_EACH_INDEX(action) :: action(1) :: action(2) :: action(3) :: action(4)
