/*
 * A gateway's two writes to one block, which have the same checksum, and the resends of the first.
 * The first may be refused for space, and the block's initial value may have that checksum too.
 * It assumes a correct log. Every request stays deliverable, with the watermark that it was sent
 * with. The primary knows neither the index of a sequence number, nor the bytes of a corrupt block.
 *
 * Parameter: MAX_INDEX.
 */

#include "rules.pml"

#define REWRITE_COMPARES_BYTES 1
#define CORRUPT_RESEND_IS_REFUSED 2
#define REWRITE_NEEDS_COVERING_WATERMARK 3
#define WATERMARK_REPLACES_ONLY_CORRUPT_BLOCK 4
#define WATERMARK_COVERS_EMPTY_MUTATIONS 5

byte last_index;
byte first_index; /* Of the primary's term. */
byte last_empty_index; /* Of the primary's term. */
/* The primary's newest version of the block. */
byte version_index;
byte version_value;
bool is_corrupt;
bool has_first_sequence; /* The log has the first write, or its empty replacement. */

byte watermark;
bool is_first_write_answered;
bool is_first_write_refused;
bool has_second_write;
byte request_mask; /* The watermarks of the requests for the first write. */

hidden byte no_stale_read, two_copies, answered_write_is_final;

inline append_write(value) {
  last_index++;
  version_index = last_index;
  version_value = value;
  is_corrupt = false
}

/* The gateway may miss the reply. */
inline answer_request() {
  if
  :: is_first_write_answered = true
  :: skip
  fi
}

/* admit_mutation() and compare_resend(). */
inline deliver_request(request_watermark) {
  atomic {
    (request_mask >> request_watermark & 1) != 0 && last_index < MAX_INDEX ->
    if
    :: !has_first_sequence ||
       (version_index != 0 && version_index < first_index &&
        (is_corrupt ->
         RULE(REWRITE_NEEDS_COVERING_WATERMARK, first_index <= request_watermark) &&
         RULE(WATERMARK_COVERS_EMPTY_MUTATIONS, last_empty_index <= request_watermark) :
         RULE(REWRITE_COMPARES_BYTES, version_value == 1) ||
         (IS_REMOVED(WATERMARK_REPLACES_ONLY_CORRUPT_BLOCK) &&
          version_index <= request_watermark))) ->
       answered_write_is_final = !is_first_write_answered || version_value == 1;
       assert(answered_write_is_final);
       has_first_sequence = true;
       append_write(1);
       no_stale_read = !has_second_write;
       assert(no_stale_read);
       answer_request()
    :: else ->
       if
       :: version_index < first_index && is_corrupt && !IS_REMOVED(CORRUPT_RESEND_IS_REFUSED)
       :: else ->
          two_copies = is_first_write_answered || !is_corrupt;
          assert(two_copies);
          answer_request()
       fi
    fi
  }
}

active proctype run_group() {
end:
  do
  :: d_step { last_index == 0 && request_mask == 0 -> append_write(3) }
  :: d_step {
       !is_first_write_answered && !is_first_write_refused ->
       request_mask = request_mask | 1 << watermark
     }
  :: d_step { !is_first_write_answered && request_mask != 0 -> is_first_write_refused = true }
  /* The empty replacement commits, or is a duplicate. The client then gets ENOSPC. */
  :: d_step {
       is_first_write_refused && last_index < MAX_INDEX ->
       last_index = last_index + !has_first_sequence;
       last_empty_index = (has_first_sequence -> last_empty_index : last_index);
       has_first_sequence = true;
       is_first_write_answered = true
     }
  /* A barrier's reply, or a read's. */
  :: d_step { watermark < last_index -> watermark++ }
  :: d_step {
       is_first_write_answered && !has_second_write && last_index < MAX_INDEX ->
       has_second_write = true;
       append_write(2)
     }
  /* A takeover, by a member whose copy may be corrupt. */
  :: atomic {
       last_index < MAX_INDEX ->
       last_index++;
       first_index = last_index;
       last_empty_index = 0;
       if
       :: is_corrupt = version_index != 0
       :: is_corrupt = false
       fi
     }
  :: deliver_request(0)
  :: deliver_request(1)
  :: deliver_request(2)
  :: deliver_request(3)
  :: deliver_request(4)
  :: deliver_request(5)
  od
}
