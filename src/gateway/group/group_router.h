#pragma once

#include <list>

#include "gateway/group/remote_group.h"
#include "gateway/group/request_loops.h"

namespace steadydisk {

// Selects the loop that executes each of a group's reads and sequenced mutations. All pending
// mutations are on one loop.
class GroupRouter {
 public:
  // Consecutive values of `loop_selector` select the loops in round-robin order.
  GroupRouter(GroupClient& client, RequestLoops& loops, uint64_t loop_selector)
      : client_(client), loops_(loops), loop_selector_(loop_selector) {}

  void set_placement(std::vector<Member> placement);

  // Null if the caller must read by itself. Otherwise it sets the result's `on_done`, and may clear
  // that until it has run.
  LoopLink::Read* try_start_read(BlockRange blocks, SnapshotEpoch snapshot_epoch,
                                 bool is_deferrable, ReadDestination destination);

  // These three follow their namesakes in GroupClient.
  void commit_mutation(Mutation mutation, MutationCallback on_done, bool is_deferrable);
  void replace_data(const Buffer& original, const Buffer& copy);
  void cancel_operations();

 private:
  struct PendingMutation {
    Mutation mutation;  // Until it is sent.
    MutationCallback on_done;
    bool is_deferrable = false;
    const RemoteCommit* remote_commit = nullptr;
  };

  // Null selects the control loop.
  RemoteGroup* select_loop();
  void send_held_mutations();
  void handle_remote_commit(const RemoteCommit& commit);
  void finish_mutation(const MutationOutcome& outcome);

  GroupClient& client_;
  RequestLoops& loops_;
  uint64_t loop_selector_;
  std::vector<Member> placement_;
  std::vector<std::unique_ptr<RemoteGroup>> remote_groups_;  // By loop. Null until it is selected.
  RemoteGroup* ready_group_ = nullptr;     // The last that was selected while it was ready.
  RemoteGroup* mutation_group_ = nullptr;  // Of `sent_mutations_`. Null for the control loop.
  // Both are in sequence order. The held ones wait until the sent ones have left another loop.
  std::list<PendingMutation> sent_mutations_;
  std::list<PendingMutation> held_mutations_;
};

}  // namespace steadydisk
