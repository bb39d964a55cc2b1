/* Every safety rule is written as RULE(switch, condition). -DREMOVED_RULE=switch removes it. */
#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif
#define IS_REMOVED(rule) (REMOVED_RULE == (rule))
#define RULE(rule, condition) (IS_REMOVED(rule) || (condition))
