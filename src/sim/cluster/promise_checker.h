#pragma once

#include <map>
#include <string>
#include <utility>

#include "sim/history/violation.h"
#include "wire/message.h"

namespace steadydisk::sim {

// Checks that no restart undoes an election: afterwards, neither its winner nor one of its voters
// votes in that term again, or accepts an older primary. A forgotten promise is otherwise noticed
// only if further faults turn it into a lost write.
class PromiseChecker {
 public:
  // `process` identifies the sender's process, and differs after each restart.
  Violation check_sent_message(const std::string& process, const Message& message);

 private:
  struct Promise {
    Term term = 0;
    std::string process;
  };

  void record_win(const std::string& process, MemberId winner_id, Term term);
  // The sender has acted as if its promise were at most `term`.
  Violation check_promise(const std::string& process, const PeerHeader& header, Term term) const;

  // The process of each voter, by candidate and term.
  std::map<std::pair<MemberId, Term>, std::map<MemberId, std::string>> pending_votes_;
  std::map<MemberId, Promise> promises_;  // Of each member's last successful election.
};

}  // namespace steadydisk::sim
