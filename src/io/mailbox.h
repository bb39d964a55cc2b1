#pragma once

#include <memory>
#include <utility>

#include "io/owner_thread.h"

namespace steadydisk {

// The address of an object that one loop owns. Any thread may copy it and post to it, while that
// loop exists. The messages of one sender arrive in order, and never inside post().
//
// A message is destroyed on the owner's thread, also if it is dropped because the object no longer
// exists. So it may carry a Buffer only if it holds the only reference to its allocation.
template <typename Target>
class Mailbox {
 public:
  // Keep it beside `target`, and destroy it first, on the thread of `loop`.
  class Registration {
   public:
    Registration(EventLoop& loop, Target& target)
        : loop_(loop), target_(std::make_shared<Target*>(&target)) {}
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() { *target_ = nullptr; }

    Mailbox get_mailbox() const { return Mailbox(loop_, target_); }

   private:
    EventLoop& loop_;
    std::shared_ptr<Target*> target_;
  };

  // Calls `function(Target&)` on the owner's thread.
  template <typename Function>
  void post(Function function) const {
    loop_->post([target = target_, function = std::move(function)]() mutable {
      if (*target != nullptr) {
        function(**target);
      }
    });
  }

 private:
  Mailbox(EventLoop& loop, std::shared_ptr<Target*> target)
      : loop_(&loop), target_(std::move(target)) {}

  EventLoop* loop_;
  std::shared_ptr<Target*> target_;  // Only the owner's thread reads or clears the inner pointer.
};

}  // namespace steadydisk
