#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <utility>

namespace steadydisk {

template <typename... Arguments>
using Callback = absl::AnyInvocable<void(Arguments...)>;

// Makes callbacks safe to outlive the object that owns this member.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Returns a callable that invokes `function` unless this Lifetime has been destroyed or reset.
  template <typename Function>
  auto bind(Function function) const {
    return [token = std::weak_ptr(token_),
            function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) {
        function(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

  // Cancels every callable bound so far.
  void reset() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

// Combines lambdas into one visitor for std::visit.
template <typename... Functions>
struct Overloaded : Functions... {
  using Functions::operator()...;
};
template <typename... Functions>
Overloaded(Functions...) -> Overloaded<Functions...>;

}  // namespace steadydisk
