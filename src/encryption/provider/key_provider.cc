#include "encryption/provider/key_provider.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxPendingCount = 4096;

}  // namespace

template <typename Value, typename Function>
void KeyProvider::run_operation(Callback<Result<Value>> on_done, Function operation,
                                bool is_urgent) {
  size_t& pending_count = is_urgent ? urgent_pending_count_ : pending_count_;
  auto finish = [this, &pending_count, is_urgent,
                 on_done = std::move(on_done)](Result<Value> result) mutable {
    environment_.post_to_loop([this, &pending_count, is_urgent, on_done = std::move(on_done),
                               result = std::move(result)]() mutable {
      --pending_count;
      success_count_ += result && !is_urgent ? 1 : 0;
      on_done(std::move(result));
    });
  };
  if (++pending_count > kMaxPendingCount) {
    finish(make_error(ErrorCode::kUnavailable, "{} requests await the key provider",
                      kMaxPendingCount));
    return;
  }
  environment_.run_blocking_job(
      [finish = std::move(finish), operation = std::move(operation)]() mutable {
        finish(operation());
      },
      is_urgent);
}

Result<> KeyProvider::check_reference(const proto::WrappedKey& reference) {
  if (reference.check_value() == 0) {
    return {};
  }
  return wrapper_.unwrap_key(reference.ciphertext(), reference.check_value())
      .map([](const PlaintextKey&) {});
}

Result<proto::WrappedKey> KeyProvider::wrap_like_reference(const PlaintextKey& key,
                                                           const proto::WrappedKey& reference) {
  return check_reference(reference).and_then(
      [&] { return wrap_and_verify(key, get_wrapping_key_id(reference.ciphertext())); });
}

Result<proto::WrappedKey> KeyProvider::wrap_and_verify(const PlaintextKey& key,
                                                       std::string_view wrapping_key_id) {
  proto::WrappedKey wrapped;
  wrapped.set_check_value(key.get_check_value());
  return wrapper_.wrap_key(key, wrapping_key_id)
      .and_then([&](const std::string& ciphertext) {
        wrapped.set_ciphertext(ciphertext);
        return check_reference(wrapped);
      })
      .map([&] { return wrapped; });
}

void KeyProvider::unwrap_key(const proto::WrappedKey& key, bool is_urgent,
                             Callback<Result<PlaintextKey>> on_done) {
  run_operation(
      std::move(on_done),
      [this, key] { return wrapper_.unwrap_key(key.ciphertext(), key.check_value()); }, is_urgent);
}

void KeyProvider::create_key(const proto::WrappedKey& reference, WrappedKeyCallback on_done) {
  run_operation(std::move(on_done), [this, reference] {
    return wrap_like_reference(environment_.generate_key(), reference);
  });
}

void KeyProvider::rewrap_key(const proto::WrappedKey& key, const proto::WrappedKey& reference,
                             WrappedKeyCallback on_done) {
  run_operation(std::move(on_done), [this, key, reference] {
    return wrapper_.unwrap_key(key.ciphertext(), key.check_value())
        .and_then([&](const PlaintextKey& plaintext) {
          return wrap_like_reference(plaintext, reference);
        });
  });
}

void KeyProvider::advance_reference(const proto::WrappedKey& reference, const std::string& new_id,
                                    WrappedKeyCallback on_done) {
  run_operation(std::move(on_done), [this, reference, new_id] {
    // Without a reference, the provider's first key is still unused.
    return check_reference(reference)
        .and_then([&] {
          return reference.check_value() == 0 ? Result<>() : wrapper_.prepare_rotation(new_id);
        })
        .and_then([&] { return wrap_and_verify(environment_.generate_key(), new_id); });
  });
}

void KeyProvider::describe_keys(Callback<Result<std::string>> on_done) {
  run_operation(std::move(on_done), [this] { return wrapper_.describe_keys(); });
}

}  // namespace steadydisk
