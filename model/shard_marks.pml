/*
 * Two shards of one device, each with its own mark: a start count and a journal sequence. The range
 * of either can be rolled back to any earlier image, and the process can crash between any two
 * saves. The other models take over once a rolled-back voter knows that it is, so this one checks
 * only that no shard votes without that verdict if it lacks a write that the manager's record
 * vouches for.
 */

#include "rules.pml"

#define EACH_SHARD_HAS_ITS_MARK 1
#define VERDICT_PRECEDES_START_COUNT 2
#define DEVICE_FAILURE_STOPS_EACH_STORE 3

#define MAX_START_COUNT 3
#define MAX_SEQUENCE 2
#define MARK(image) (image.start_count * (MAX_SEQUENCE + 1) + image.sequence)

typedef Image {
  byte start_count;
  byte sequence;
  bool has_verdict /* Its members know that they were rolled back. */
}

/* By shard. */
Image disk[2];
Image old_image[2];
byte recorded_mark[2];    /* In the catalog. */
bool lacks_write[2];      /* One that recorded_mark vouches for. */
bool is_rolled_back[2];   /* In memory, like the rest: the result of its comparison. */
bool is_admitted[2];
bool has_saved_verdict[2];
bool has_members[2] = true;
bool has_failed[2];

byte start_count; /* The last that the manager has issued. */
bool is_registered;

hidden byte no_stale_read;

inline clear_memory(shard) {
  is_rolled_back[shard] = false;
  is_admitted[shard] = false;
  has_saved_verdict[shard] = false;
  has_members[shard] = true;
  has_failed[shard] = false
}

inline restart_process() {
  clear_memory(0);
  clear_memory(1);
  is_registered = false
}

inline compare_mark(shard) {
  is_rolled_back[shard] =
    has_members[shard] &&
    (IS_REMOVED(EACH_SHARD_HAS_ITS_MARK) ->
     MARK(disk[0]) + MARK(disk[1]) < recorded_mark[0] + recorded_mark[1] :
     MARK(disk[shard]) < recorded_mark[shard])
}

#define CAN_WRITE RULE(DEVICE_FAILURE_STOPS_EACH_STORE, !has_failed[_pid])

active [2] proctype run_shard() {
end:
  do
  :: d_step { /* One registration admits both. */
       !is_registered && start_count < MAX_START_COUNT ->
       is_registered = true;
       start_count++;
       compare_mark(0);
       compare_mark(1)
     }
  :: d_step {
       is_registered && CAN_WRITE && !has_saved_verdict[_pid] ->
       disk[_pid].has_verdict = disk[_pid].has_verdict || is_rolled_back[_pid];
       has_saved_verdict[_pid] = true
     }
  :: d_step {
       is_registered && CAN_WRITE && !is_admitted[_pid] &&
       RULE(VERDICT_PRECEDES_START_COUNT, has_saved_verdict[_pid]) ->
       disk[_pid].start_count = start_count;
       is_admitted[_pid] = true
     }
  :: d_step { /* A vote, and the write that follows it. */
       is_admitted[_pid] && has_saved_verdict[_pid] && has_members[_pid] &&
       !disk[_pid].has_verdict ->
       no_stale_read = !lacks_write[_pid];
       assert(no_stale_read);
       disk[_pid].sequence =
         (disk[_pid].sequence < MAX_SEQUENCE -> disk[_pid].sequence + 1 : MAX_SEQUENCE)
     }
  :: d_step { /* A heartbeat. */
       is_admitted[_pid] && MARK(disk[_pid]) > recorded_mark[_pid] ->
       recorded_mark[_pid] = MARK(disk[_pid])
     }
  :: d_step { /* Its members catch up. */
       is_admitted[_pid] && CAN_WRITE && has_members[_pid] && disk[_pid].has_verdict ->
       disk[_pid].has_verdict = false;
       lacks_write[_pid] = false
     }
  :: d_step { /* An operator copies the range. */
       !lacks_write[_pid] ->
       old_image[_pid].start_count = disk[_pid].start_count;
       old_image[_pid].sequence = disk[_pid].sequence
     }
  :: d_step { /* The copy replaces the range. */
       restart_process();
       disk[_pid].start_count = old_image[_pid].start_count;
       disk[_pid].sequence = old_image[_pid].sequence;
       disk[_pid].has_verdict = false;
       lacks_write[_pid] = MARK(disk[_pid]) < recorded_mark[_pid]
     }
  :: d_step { /* A write fails, or it learns at any later time that the other's has. */
       has_failed[_pid] = true;
       has_members[_pid] = false
     }
  :: d_step { restart_process() }
  od
}
