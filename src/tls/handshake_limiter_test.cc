#include "tls/handshake_limiter.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "uring/uring_event_loop.h"

namespace steadydisk::tls {
namespace {

constexpr size_t kSlotCount = HandshakeLimiter::kSlotCount;

class HandshakeLimiterTest : public testing::Test {
 protected:
  HandshakeLimiterTest() {
    for (size_t index = 0; index < owners_.size(); ++index) {
      limiter_.acquire_slot(&owners_[index], [this, index] { started_indexes_.push_back(index); });
    }
  }

  std::unique_ptr<UringEventLoop> loop_ = UringEventLoop::create().value();
  HandshakeLimiter limiter_{*loop_};
  std::array<char, kSlotCount + 3> owners_{};
  std::vector<size_t> started_indexes_;
};

TEST_F(HandshakeLimiterTest, FreedSlotGoesToTheNewestWaitingHandshake) {
  limiter_.release_slot(&owners_.back());
  EXPECT_EQ(started_indexes_.size(), kSlotCount);
  limiter_.release_slot(&owners_.front());
  limiter_.release_slot(&owners_.front());
  EXPECT_EQ(started_indexes_.size(), kSlotCount + 1);
  EXPECT_EQ(started_indexes_.back(), kSlotCount + 1);
}

TEST_F(HandshakeLimiterTest, UnansweredHandshakesLoseTheirSlots) {
  loop_->start_timer(loop_->get_time() + 2 * HandshakeLimiter::kSlotTimeout,
                     [this] { loop_->stop(); });
  loop_->run();
  EXPECT_EQ(started_indexes_.size(), owners_.size());
}

}  // namespace
}  // namespace steadydisk::tls
