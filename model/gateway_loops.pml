/*
 * One group of a gateway whose control loop sequences the mutations, and sends each operation to
 * its own commit stream or to that of a request loop. The loops share only two FIFO channels. Every
 * request stays deliverable, the primary may refuse a write for space, and a read may reach a member
 * that lags. It assumes a correct log, whose indexes are the sequence numbers.
 *
 * Parameter: MAX_INDEX.
 */

#include "rules.pml"

#define MUTATION_STAYS_IN_ONE_STREAM 1
#define STREAM_DRAINS_BEFORE_MOVE 2
#define REMOTE_READ_CARRIES_WATERMARK 3
#define REMOTE_COMMIT_RAISES_WATERMARK 4
#define REMOTE_READ_RAISES_WATERMARK 5

#define CONTROL 0
#define REMOTE 1
#define BIT(sequence) (1 << (sequence))
#define MAX(first, second) ((first) > (second) -> (first) : (second))

mtype = { COMMIT, READ };
/* A commit has its sequence number and whether it was refused. A read has a position. */
chan commands = [MAX_INDEX + 1] of { mtype, byte, bool };
chan events = [MAX_INDEX + 1] of { mtype, byte, bool };

/* The control loop. */
byte last_sequence;
byte completed_sequence;
bool stream_loop; /* That has the pending mutations. */
byte observed_index; /* The newest that an answer to the client has shown. */
byte required_index; /* Its value when the pending read began. */
bool is_reading;

/* By loop. The masks have a bit for each sequence number. */
byte watermarks[2];
byte pending_masks[2];
byte refused_masks[2]; /* The stream has replaced these with empty mutations. */

/* The requests that have been sent, and the log. */
byte sent_write_mask;
byte sent_empty_mask;
byte last_index;
byte logged_empty_mask;

hidden byte no_stale_read, committed_entries_survive;

inline submit_to_stream(loop, sequence) {
  pending_masks[loop] = pending_masks[loop] | BIT(sequence);
  sent_write_mask = sent_write_mask | BIT(sequence)
}

/* GroupRouter::finish_mutation(), which answers the oldest mutation. */
inline finish_mutation(is_refused) {
  completed_sequence++;
  committed_entries_survive = is_refused || (logged_empty_mask & BIT(completed_sequence)) == 0;
  assert(committed_entries_survive);
  observed_index = MAX(observed_index, completed_sequence)
}

inline finish_read(position) {
  no_stale_read = position >= required_index;
  assert(no_stale_read);
  observed_index = MAX(observed_index, position);
  required_index = 0;
  is_reading = false
}

inline refuse_for_space(loop, sequence) {
  atomic {
    (pending_masks[loop] & BIT(sequence)) != 0 && sequence == last_index + 1 ->
    refused_masks[loop] = refused_masks[loop] | BIT(sequence);
    sent_empty_mask = sent_empty_mask | BIT(sequence)
  }
}

/* The reply to a duplicate does not tell whether the entry is empty. */
inline acknowledge_oldest(loop) {
  value = 1;
  do
  :: (pending_masks[loop] & BIT(value)) == 0 -> value++
  :: else -> break
  od;
  is_refused = (refused_masks[loop] & BIT(value)) != 0;
  pending_masks[loop] = pending_masks[loop] & ~BIT(value);
  watermarks[loop] = MAX(watermarks[loop], value)
}

#define HAS_LOGGED_MUTATION(loop) ((pending_masks[loop] & BIT(last_index + 1) - 1) != 0)

active proctype run_gateway() {
  mtype kind;
  byte value;
  bool is_refused;
end:
  do
  :: atomic {
       if
       /* The control loop. */
       :: last_sequence < MAX_INDEX ->
          last_sequence++;
          if
          :: stream_loop == CONTROL -> submit_to_stream(CONTROL, last_sequence)
          :: else -> commands ! COMMIT, last_sequence, false
          fi
       :: RULE(STREAM_DRAINS_BEFORE_MOVE, completed_sequence == last_sequence) ->
          stream_loop = !stream_loop
       :: IS_REMOVED(MUTATION_STAYS_IN_ONE_STREAM) && stream_loop == REMOTE &&
          completed_sequence < last_sequence ->
          submit_to_stream(CONTROL, completed_sequence + 1)
       :: HAS_LOGGED_MUTATION(CONTROL) && completed_sequence < last_sequence ->
          acknowledge_oldest(CONTROL);
          finish_mutation(is_refused)
       :: !is_reading ->
          required_index = observed_index;
          select (value : watermarks[CONTROL] .. last_index);
          watermarks[CONTROL] = value;
          finish_read(value)
       :: !is_reading ->
          required_index = observed_index;
          is_reading = true;
          commands ! READ, (IS_REMOVED(REMOTE_READ_CARRIES_WATERMARK) -> 0 : watermarks[CONTROL]),
                     false
       :: events ? kind, value, is_refused ->
          if
          :: kind == COMMIT && IS_REMOVED(REMOTE_COMMIT_RAISES_WATERMARK)
          :: kind == READ && IS_REMOVED(REMOTE_READ_RAISES_WATERMARK)
          :: else -> watermarks[CONTROL] = MAX(watermarks[CONTROL], value)
          fi;
          if
          :: kind == READ -> finish_read(value)
          :: kind == COMMIT && completed_sequence < last_sequence -> finish_mutation(is_refused)
          :: else
          fi
       /* The request loop. */
       :: commands ? kind, value, is_refused ->
          if
          :: kind == COMMIT -> submit_to_stream(REMOTE, value)
          :: kind == READ ->
             watermarks[REMOTE] = MAX(watermarks[REMOTE], value);
             select (value : watermarks[REMOTE] .. last_index);
             watermarks[REMOTE] = value;
             events ! READ, value, false
          fi
       :: HAS_LOGGED_MUTATION(REMOTE) ->
          acknowledge_oldest(REMOTE);
          events ! COMMIT, value, is_refused
       /* The primary. */
       :: refuse_for_space(CONTROL, last_index + 1)
       :: refuse_for_space(REMOTE, last_index + 1)
       :: (sent_write_mask & BIT(last_index + 1)) != 0 -> last_index++
       :: (sent_empty_mask & BIT(last_index + 1)) != 0 ->
          last_index++;
          logged_empty_mask = logged_empty_mask | BIT(last_index)
       fi;
       kind = 0;
       value = 0;
       is_refused = false
     }
  od
}
