#pragma once

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Shared by the tasks of one request, so that a refusal for one of them changes nothing for the
// others. `Check` has `AdminTask::Outcome poll_check(bool is_expired)`, and `void end_query()` for
// whatever it holds to keep its success valid.
template <typename Check>
class UnanimousCheck {
 public:
  // The result lives as long as this object.
  template <typename... Arguments>
  Check& add_check(Arguments&&... arguments) {
    return *checks_.emplace_back(std::make_unique<Check>(std::forward<Arguments>(arguments)...));
  }

  // The first failure is final. Once all have passed, it polls only `own_check`.
  AdminTask::Outcome poll_checks(Check& own_check, bool is_expired) {
    if (result_) {
      return *result_ ? own_check.poll_check(is_expired) : result_;
    }
    // The first call starts every query. A later one stops at the first that is unanswered.
    const bool is_first_call = !std::exchange(has_started_, true);
    for (size_t index = passed_count_; index < checks_.size(); ++index) {
      const AdminTask::Outcome outcome = checks_[index]->poll_check(is_expired);
      if (outcome && !*outcome) {
        std::ranges::for_each(checks_, &Check::end_query);
        return result_ = outcome;
      }
      if (!outcome && !is_first_call) {
        break;
      }
      passed_count_ += outcome && index == passed_count_ ? 1 : 0;
    }
    if (passed_count_ < checks_.size()) {
      return std::nullopt;
    }
    result_ = Result<>{};
    return own_check.poll_check(is_expired);
  }

 private:
  std::vector<std::unique_ptr<Check>> checks_;
  bool has_started_ = false;
  size_t passed_count_ = 0;
  AdminTask::Outcome result_;
};

}  // namespace steadydisk
