/*
 * Three successive connections of one client write to the blocks of two groups. Each group has an
 * owner loop, which sequences the writes to its block in arrival order. Each connection's loop has
 * a FIFO channel to each owner. A connection can close with writes in those channels, and then
 * sends each owner a cancellation. It assumes a correct log.
 *
 * Parameters: CONNECTION_LOOP_COUNT, and WITHOUT_BARRIER for writers that never wait.
 */

#include "rules.pml"

#define WRITER_AWAITS_CANCELLATION 1
#define BARRIER_AWAITS_EVERY_OWNER 2
#define BARRIER_COVERS_EVERY_CLOSED_CONNECTION 3
#define CANCELLATION_FOLLOWS_WRITES 4

#define OWNER_COUNT 2
#define CONNECTION_COUNT 3
#define NONE 0

mtype = { WRITE, CANCEL };
/* By connection loop and owner. A message names its connection, from 1. */
chan channels[CONNECTION_LOOP_COUNT * OWNER_COUNT] = [2 * CONNECTION_COUNT] of { mtype, byte };
#define GET_CHANNEL(loop, owner) channels[(loop) * OWNER_COUNT + (owner)]

byte connection = 1; /* The open one. */
byte connection_loop;
bool has_written[OWNER_COUNT]; /* Of the open connection. */
byte acknowledged_mask[CONNECTION_COUNT + 1]; /* The owners that have executed its cancellation. */

/* An owner's unsequenced writes, oldest first. A value is the number of the write's connection. */
chan waiting_writes[OWNER_COUNT] = [CONNECTION_COUNT] of { byte };
byte block_values[OWNER_COUNT];

hidden byte closed_writer_is_ordered;

#define IS_ACKNOWLEDGED(closed) \
  (IS_REMOVED(BARRIER_AWAITS_EVERY_OWNER) -> acknowledged_mask[closed] != 0 : \
   acknowledged_mask[closed] == (1 << OWNER_COUNT) - 1)

#ifdef WITHOUT_BARRIER
#define MAY_WRITE true
#else
#define MAY_WRITE \
  RULE(WRITER_AWAITS_CANCELLATION, \
       (connection < 2 || IS_ACKNOWLEDGED(connection - 1)) && \
       RULE(BARRIER_COVERS_EVERY_CLOSED_CONNECTION, connection < 3 || IS_ACKNOWLEDGED(1)))
#endif

inline send_write(owner) {
  atomic {
    !has_written[owner] && MAY_WRITE ->
    has_written[owner] = true;
    GET_CHANNEL(connection_loop, owner) ! WRITE, connection
  }
}

inline send_cancellation(owner) {
  has_written[owner] = false;
  GET_CHANNEL((IS_REMOVED(CANCELLATION_FOLLOWS_WRITES) -> 0 : connection_loop), owner) !
    CANCEL, connection
}

active proctype run_client() {
end:
  do
  :: send_write(0)
  :: send_write(1)
  :: atomic {
       connection < CONNECTION_COUNT ->
       send_cancellation(0);
       send_cancellation(1);
       connection++;
       select (connection_loop : 0 .. CONNECTION_LOOP_COUNT - 1)
     }
  od
}

inline receive_message(loop) {
  atomic {
    GET_CHANNEL(loop, owner) ? kind, sender ->
    if
    :: kind == WRITE -> waiting_writes[owner] ! sender
    :: kind == CANCEL ->
       if
       :: waiting_writes[owner] ?? [eval(sender)] -> waiting_writes[owner] ?? eval(sender)
       :: else
       fi;
       acknowledged_mask[sender] = acknowledged_mask[sender] | 1 << owner
    fi;
    kind = NONE;
    sender = NONE
  }
}

active [OWNER_COUNT] proctype run_owner() {
  byte owner = _pid - 1;
  mtype kind;
  byte sender;
end:
  do
  :: receive_message(0)
  :: receive_message(CONNECTION_LOOP_COUNT - 1)
  :: atomic {
       waiting_writes[owner] ? sender ->
       closed_writer_is_ordered = sender > block_values[owner];
       assert(closed_writer_is_ordered);
       block_values[owner] = sender;
       sender = NONE
     }
  od
}
