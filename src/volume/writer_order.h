#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "io/event_loop.h"

namespace steadydisk {

// Orders the writers of one export, whatever their protocols. A new writer may resend or replace
// the unanswered writes of an older connection, so those are submitted before its first mutation,
// or never. Use it on one thread. It must outlive its writers.
class WriterOrder {
 public:
  enum class InputState : uint8_t { kSubmitted, kPending, kStalled };
  using InputPoll = std::function<InputState()>;

  // A connection that can hold mutations which the export has not seen yet.
  class Source {
   public:
    // True if the client can no longer receive replies, even if some of its requests are unread.
    virtual bool is_abandoned() const = 0;
    // True if the client's close can be lost, and its requests can arrive arbitrarily late.
    virtual bool is_remote() const = 0;
    // Returns the state of the requests that the client has begun to send before this call.
    virtual InputPoll track_unread_input() = 0;
    // Destroys the connection's Writer, and no other.
    virtual void close_for_newer_writer(std::string_view cause) = 0;

   protected:
    ~Source() = default;
  };

  // The newest writer at its construction. Its methods may close other writers' sources.
  class Writer {
   public:
    // `source` may be null. `on_retry` may destroy the writer.
    Writer(WriterOrder& order, EventLoop& loop, Source* source, std::function<void()> on_retry);
    Writer(const Writer&) = delete;
    Writer& operator=(const Writer&) = delete;
    ~Writer() { order_.writers_.erase(sequence_); }

    // Call before the first request, unless the predecessor of a reload has finished the wait.
    void follow_older_writers();
    // For a writer whose first mutation the predecessor of a reload has allowed.
    void allow_mutations() { is_mutation_allowed_ = true; }

    // Call before each mutation. After false, repeat the call from `on_retry`.
    bool poll_mutation_allowed() { return is_mutation_allowed_ || poll_first_mutation(); }
    // The same wait, without the effects of a first mutation.
    bool poll_older_writers();
    bool is_mutation_allowed() const { return is_mutation_allowed_; }
    // True while an older writer has input that must precede the first mutation. Closes no source.
    bool has_pending_predecessor();

   private:
    // Input that must precede the writers up to `max_sequence`.
    struct Checkpoint {
      uint64_t max_sequence = 0;
      InputPoll poll_input;
    };

    bool poll_first_mutation();
    void visit_older_writers(const std::function<void(Writer&)>& visit);
    void add_checkpoint(uint64_t sequence);
    // The state of this writer's input that must precede the writer with `sequence`.
    InputState poll_checkpoints(uint64_t sequence);

    WriterOrder& order_;
    uint64_t sequence_;
    Source* source_;
    std::function<void()> on_retry_;
    Timer retry_timer_;
    bool follows_older_writers_ = false;
    bool is_mutation_allowed_ = false;
    std::vector<Checkpoint> checkpoints_;  // Oldest first.
    uint64_t submitted_sequence_ = 0;      // Of the last checkpoint whose input was submitted.
  };

 private:
  uint64_t next_sequence_ = 1;
  std::map<uint64_t, Writer*> writers_;  // By sequence.
};

}  // namespace steadydisk
