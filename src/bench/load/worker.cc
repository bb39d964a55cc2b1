#include "bench/load/worker.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/check.h"

namespace steadydisk::bench {
namespace {

// Waking from a sleep takes tens of microseconds, so the loop polls for this long before a request
// is due. See journal/benchmark-method.md.
constexpr Duration kPollWindow = 150us;
// Bounds how long stopped traffic goes unnoticed.
constexpr Duration kMaximumSleep = 100ms;

}  // namespace

Worker::Worker() : task_descriptor_(eventfd(0, EFD_CLOEXEC)) {
  context_.epoll_descriptor = epoll_create1(EPOLL_CLOEXEC);
  epoll_event event{.events = EPOLLIN, .data = {.ptr = nullptr}};
  const int result = epoll_ctl(context_.epoll_descriptor, EPOLL_CTL_ADD, task_descriptor_, &event);
  STEADYDISK_CHECK(result == 0, "epoll_ctl: {}", std::strerror(errno));
  thread_ = std::jthread([this] { run_loop(); });
}

Worker::~Worker() {
  if (is_running_) {
    run_task([this] { stop_loop(); });
  }
  thread_.join();
  close(task_descriptor_);
  close(context_.epoll_descriptor);
}

void Worker::run_task(const std::function<void()>& task) {
  std::packaged_task<void()> packaged_task(task);
  const std::future<void> completion = packaged_task.get_future();
  task_ = &packaged_task;
  eventfd_write(task_descriptor_, 1);
  completion.wait();
}

void Worker::start_traffic(const TrafficPattern& pattern, DiskRange range, uint64_t seed,
                           std::shared_ptr<TrafficState> state) {
  std::vector<Disk*> disks;
  for (auto& [index, disk] : disks_) {
    if (range.contains(index)) {
      disks.push_back(&disk);
    }
  }
  if (!disks.empty()) {
    ++state->active_source_count;
    traffic_.push_back(
        {make_traffic_source(pattern, std::move(disks), range, seed), std::move(state)});
  }
}

void Worker::run_loop() {
  prctl(PR_SET_NAME, "bench-load");
  prctl(PR_SET_TIMERSLACK, 1);  // The default would send each request up to 50 us late.
  std::array<epoll_event, 64> events{};
  Instant due_time = Instant::max();
  while (true) {
    const Duration delay =
        std::clamp(due_time - get_time() - kPollWindow, Duration{}, kMaximumSleep);
    const timespec timeout{.tv_sec = 0, .tv_nsec = delay.count()};
    const int event_count =
        epoll_pwait2(context_.epoll_descriptor, events.data(), events.size(), &timeout, nullptr);
    STEADYDISK_CHECK(event_count >= 0 || errno == EINTR, "epoll_pwait2: {}", std::strerror(errno));
    if (event_count <= 0) {
      due_time = send_due_requests();
    }
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
      if (auto* disk = static_cast<Disk*>(event.data.ptr)) {
        if ((event.events & ~EPOLLOUT) != 0) {
          disk->receive_replies();
        }
        if ((event.events & EPOLLOUT) != 0) {
          disk->send_requests();
        }
      } else {
        eventfd_t count = 0;
        eventfd_read(task_descriptor_, &count);
        // The caller's object is destroyed as soon as the task has run.
        std::packaged_task<void()> task = std::move(*task_.load());
        task();
        if (!is_running_) {
          return;
        }
      }
      due_time = send_due_requests();
    }
  }
}

Instant Worker::send_due_requests() {
  const Instant now = get_time();
  Instant due_time = Instant::max();
  std::erase_if(traffic_, [&](const ActiveTraffic& traffic) {
    const Instant next_time =
        traffic.state->is_stopped ? Instant::max() : traffic.source->submit_due_requests(now);
    due_time = std::min(due_time, next_time);
    const bool is_finished = next_time == Instant::max() && traffic.source->is_idle();
    if (is_finished) {
      --traffic.state->active_source_count;
    }
    return is_finished;
  });
  for (Disk* disk : context_.disks_with_output) {
    disk->send_requests();
  }
  context_.disks_with_output.clear();
  return due_time;
}

}  // namespace steadydisk::bench
