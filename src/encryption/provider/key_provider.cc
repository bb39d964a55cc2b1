#include "encryption/provider/key_provider.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxPendingCount = 4096;

}  // namespace

template <typename Value, typename Function>
void KeyProvider::run_operation(Callback<Result<Value>> on_done, Function operation) {
  auto finish = [this, on_done = std::move(on_done)](Result<Value> result) mutable {
    environment_.post_to_loop(
        [this, on_done = std::move(on_done), result = std::move(result)]() mutable {
          --pending_count_;
          on_done(std::move(result));
        });
  };
  if (++pending_count_ > kMaxPendingCount) {
    finish(make_error(ErrorCode::kUnavailable, "{} requests await the key provider",
                      kMaxPendingCount));
    return;
  }
  environment_.run_blocking_job(
      [finish = std::move(finish), operation = std::move(operation)]() mutable {
        finish(operation());
      });
}

Result<> KeyProvider::check_reference(const proto::WrappedKey& reference) {
  if (reference.check_value() == 0) {
    return {};
  }
  return wrapper_.unwrap_key(reference.ciphertext(), reference.check_value())
      .map([](const PlaintextKey&) {});
}

Result<proto::WrappedKey> KeyProvider::wrap_and_verify(const PlaintextKey& key,
                                                       const proto::WrappedKey& reference) {
  proto::WrappedKey wrapped;
  wrapped.set_check_value(key.get_check_value());
  return check_reference(reference)
      .and_then([&] { return wrapper_.wrap_key(key, get_wrapping_key_id(reference.ciphertext())); })
      .and_then([&](const std::string& ciphertext) {
        wrapped.set_ciphertext(ciphertext);
        return check_reference(wrapped);
      })
      .map([&] { return wrapped; });
}

void KeyProvider::unwrap_key(const proto::WrappedKey& key, Callback<Result<PlaintextKey>> on_done) {
  run_operation(std::move(on_done),
                [this, key] { return wrapper_.unwrap_key(key.ciphertext(), key.check_value()); });
}

void KeyProvider::create_key(const proto::WrappedKey& reference, WrappedKeyCallback on_done) {
  run_operation(std::move(on_done), [this, reference] {
    return wrap_and_verify(environment_.generate_key(), reference);
  });
}

void KeyProvider::rewrap_key(const proto::WrappedKey& key, const proto::WrappedKey& reference,
                             WrappedKeyCallback on_done) {
  run_operation(std::move(on_done), [this, key, reference] {
    return wrapper_.unwrap_key(key.ciphertext(), key.check_value())
        .and_then(
            [&](const PlaintextKey& plaintext) { return wrap_and_verify(plaintext, reference); });
  });
}

void KeyProvider::advance_reference(const proto::WrappedKey& reference,
                                    WrappedKeyCallback on_done) {
  run_operation(std::move(on_done), [this, reference] {
    return check_reference(reference)
        .and_then(
            [&] { return wrapper_.add_wrapping_key(get_wrapping_key_id(reference.ciphertext())); })
        .and_then([&] { return wrap_and_verify(environment_.generate_key(), {}); });
  });
}

void KeyProvider::describe_keys(Callback<Result<std::string>> on_done) {
  run_operation(std::move(on_done), [this] { return wrapper_.describe_keys(); });
}

}  // namespace steadydisk
