#pragma once

#include <cstddef>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "base/callback.h"
#include "control/admin.pb.h"
#include "encryption/provider/key_wrapper.h"

namespace steadydisk {

// Runs a KeyWrapper's operations off the event loop. Call it on the loop. No callback runs inside
// its call. Each wrapped key that it returns has been unwrapped once, as a check.
class KeyProvider {
 public:
  using WrappedKeyCallback = Callback<Result<proto::WrappedKey>>;

  struct Environment {
    // No job may outlive the provider. Urgent jobs start before all others.
    std::function<void(Callback<>, bool is_urgent)> run_blocking_job;
    std::function<void(Callback<>)> post_to_loop;  // Called on any thread.
    std::function<PlaintextKey()> generate_key = PlaintextKey::generate_key;
  };

  // `wrapper` must outlive the provider.
  KeyProvider(KeyWrapper& wrapper, Environment environment)
      : wrapper_(wrapper), environment_(std::move(environment)) {}

  // An urgent call, as for a waiting guest, does not queue behind the others or share their limit.
  void unwrap_key(const proto::WrappedKey& key, bool is_urgent,
                  Callback<Result<PlaintextKey>> on_done);
  // These two wrap with the wrapping key of `reference`, or with the newest if that is empty. They
  // fail unless the wrapper can unwrap `reference`.
  void create_key(const proto::WrappedKey& reference, WrappedKeyCallback on_done);
  void rewrap_key(const proto::WrappedKey& key, const proto::WrappedKey& reference,
                  WrappedKeyCallback on_done);
  // Returns a reference with a newer wrapping key. `new_id` is as in KeyWrapper.
  void advance_reference(const proto::WrappedKey& reference, const std::string& new_id,
                         WrappedKeyCallback on_done);
  // As in KeyWrapper.
  void describe_keys(Callback<Result<std::string>> on_done);

  // Of the calls that are not urgent. While it rises, a call that waits in the queue will get its
  // turn.
  uint64_t get_success_count() const { return success_count_; }

 private:
  template <typename Value, typename Function>
  void run_operation(Callback<Result<Value>> on_done, Function operation, bool is_urgent = false);
  // These three block.
  Result<proto::WrappedKey> wrap_like_reference(const PlaintextKey& key,
                                                const proto::WrappedKey& reference);
  Result<> check_reference(const proto::WrappedKey& reference);
  Result<proto::WrappedKey> wrap_and_verify(const PlaintextKey& key,
                                            std::string_view wrapping_key_id);

  KeyWrapper& wrapper_;
  Environment environment_;
  uint64_t success_count_ = 0;
  size_t pending_count_ = 0;
  size_t urgent_pending_count_ = 0;
};

}  // namespace steadydisk
