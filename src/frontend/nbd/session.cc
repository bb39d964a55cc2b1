#include "frontend/nbd/session.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/rare_path.h"
#include "frontend/nbd/block_status.h"
#include "frontend/nbd/reply.h"
#include "reload/lease_transfer.h"

namespace steadydisk::nbd {
namespace {

constexpr Duration kLingerTimeout = 1s;
// The contents of a socket have been read after this time without a pause, or else these bytes or
// requests. A connection at its limit pauses again after each reply.
constexpr Duration kSocketDrainTime = 10ms;
constexpr uint64_t kMaxSocketBytes = 16 << 20;
constexpr uint64_t kMaxSocketRequestCount = 1024;
// A pause ends a receive in flight within an iteration or two of the event loop.
constexpr Duration kInspectionInterval = 20us;

bool is_mutation(const Request& request) {
  return request.command == Command::kWrite || request.command == Command::kTrim ||
         request.command == Command::kWriteZeroes;
}

// An invalid write still has a payload, which is discarded.
size_t get_payload_size(const Request& request) {
  return request.command == Command::kWrite ? request.size : 0;
}

// The memory that a valid request holds, apart from a constant.
size_t get_charged_bytes(const Request& request, const Export& target) {
  switch (request.command) {
    case Command::kRead:
    case Command::kWrite:
      return std::max<size_t>(request.size, Buffer::kAlignment);
    case Command::kBlockStatus:
      return target.contexts.size() * kMaxExtentCount * kExtentDescriptorSize;
    default:
      return 0;
  }
}

}  // namespace

Session::Session(const Context& context, std::unique_ptr<Connection> connection,
                 Callback<> on_finished, Export target)
    : context_(context),
      connection_(std::move(connection)),
      on_finished_(std::move(on_finished)),
      account_(context.budget),
      handshake_timer_(context.loop),
      linger_timer_(context.loop),
      export_(std::move(target)) {
  account_.on_available = [this] { resume_input(); };
  connection_->start({.on_data = [this](std::span<const std::byte> bytes) { handle_data(bytes); },
                      .on_close = [this](const Error&) { handle_close(); },
                      .on_drain = [this] { handle_drain(); }});
}

Session::Session(const Context& context, std::unique_ptr<Connection> connection,
                 Callback<> on_finished)
    : Session(context, std::move(connection), std::move(on_finished), Export()) {
  handshake_ = std::make_unique<Handshake>(*connection_, context.directory);
  handshake_timer_.start(context.limits.handshake_timeout, [this] {
    fail_connection("the handshake timed out");
    finish_event();
  });
  is_remote() ? expect_input(State::kOptionHeader, header_.data(), kOptionHeaderSize)
              : expect_input(State::kClientFlags, header_.data(), kClientFlagsSize);
}

// A TCP connection also ends without a disconnect command when the network fails, and its client
// then reconnects.
Session::~Session() { record_end(); }

void Session::record_end() {
  if (state_ == State::kDisconnecting) {
    record_clean_end();
  }
}

void Session::record_clean_end() {
  if (export_.volume) {
    export_.volume->record_clean_end();
  } else if (export_.on_clean_end) {
    export_.on_clean_end();
  }
}

bool Session::is_stalled() const {
  const Instant threshold = context_.loop.get_time() - context_.limits.memory.stall_timeout;
  return account_.exceeds_reservation() &&
         ((state_ == State::kRequestPayload && !is_blocked_ && payload_start_time_ <= threshold) ||
          (unsent_count_ > 0 && first_unsent_time_ <= threshold));
}

bool Session::is_socket_drained() const {
  return !was_blocked_ && !is_draining_ &&
         resume_time_ <= context_.loop.get_time() - kSocketDrainTime;
}

bool Session::has_partial_request() const {
  return state_ == State::kAdmission || state_ == State::kRequestPayload ||
         (state_ == State::kRequestHeader && missing_size_ < kRequestHeaderSize);
}

// The value of submitted_count_ after the last mutation that has begun to arrive.
std::optional<uint64_t> Session::find_mutation_end_count() const {
  // Even a connection that never pauses has unread input behind a large payload.
  const auto socket_bytes = connection_->peek_input();
  if (!socket_bytes) {
    return std::nullopt;
  }
  uint64_t count = submitted_count_;
  uint64_t end_count = 0;
  std::vector<std::byte> bytes;
  size_t offset = 0;
  if (state_ == State::kRequestHeader) {
    bytes.assign(header_.begin(), header_.end() - missing_size_);
  } else if (has_partial_request()) {
    end_count = is_mutation(request_) ? count + 1 : 0;
    ++count;
    offset = state_ == State::kAdmission ? get_payload_size(request_) : missing_size_;
  }
  bytes.insert(bytes.end(), backlog_.begin() + backlog_offset_, backlog_.end());
  bytes.insert(bytes.end(), socket_bytes->begin(), socket_bytes->end());
  while (offset < bytes.size()) {
    // The missing fields of an incomplete header count as zero, which is the command READ.
    const Result<Request> request = decode_request(std::span(bytes).subspan(offset));
    if (!request || request->command == Command::kDisconnect) {
      break;
    }
    ++count;
    end_count = is_mutation(*request) ? count : end_count;
    offset += kRequestHeaderSize + get_payload_size(*request);
  }
  return end_count;
}

void Session::inspect_socket() {
  if (const std::optional<uint64_t> end_count = find_mutation_end_count()) {
    inspection_timer_.cancel();
    inspected_end_count_ = *end_count;
    ++inspection_count_;
  } else {
    inspection_timer_.start(kInspectionInterval, [this] { inspect_socket(); });
  }
  update_pause();
}

// A writer's further requests may be queued in its library, so its input is awaited in any case.
WriterOrder::InputPoll Session::track_unread_input() {
  UnreadInput input{.max_end_byte = received_bytes_ + kMaxSocketBytes,
                    .first_request_count = submitted_count_,
                    .previous_inspection_count = inspection_count_};
  inspect_socket();
  if (!has_mutated() && !is_mutation(request_)) {
    input.end_request_count = 0;
  }
  return [this, input]() mutable {
    using enum WriterOrder::InputState;
    if (poll_input_submitted(input)) {
      return kSubmitted;
    }
    // Before the inspection has ended, the connection may have nothing to wait for.
    return input.mutation_end_count && has_stalled_request() ? kStalled : kPending;
  };
}

void Session::close_for_newer_writer(std::string_view cause) {
  spdlog::log(is_abandoned() || is_remote() ? spdlog::level::info : spdlog::level::warn,
              "nbd: closing a connection (export={}): {}, and a newer connection may write",
              export_.name, cause);
  std::exchange(on_finished_, nullptr)();
}

bool Session::poll_input_submitted(UnreadInput& input) const {
  const uint64_t request_count = submitted_count_ - input.first_request_count;
  if (!input.end_request_count && (is_socket_drained() || received_bytes_ >= input.max_end_byte ||
                                   request_count >= kMaxSocketRequestCount)) {
    input.end_request_count = submitted_count_ + (has_partial_request() ? 1 : 0);
  }
  if (!input.mutation_end_count && inspection_count_ > input.previous_inspection_count) {
    input.mutation_end_count = inspected_end_count_;
  }
  return state_ == State::kDisconnecting ||
         (input.end_request_count && input.mutation_end_count &&
          submitted_count_ >= std::max(*input.end_request_count, *input.mutation_end_count));
}

bool Session::has_stalled_request() const {
  return has_partial_request() && executing_count_ == 0 && !is_draining_ &&
         (!is_blocked_ || (state_ == State::kAdmission && unsent_count_ > 0)) &&
         progress_time_ <= context_.loop.get_time() - context_.limits.memory.stall_timeout;
}

void Session::handle_data(std::span<const std::byte> bytes) {
  received_bytes_ += bytes.size();
  if (!has_partial_request()) {
    progress_time_ = context_.loop.get_time();
  }
  // A Unix socket has no receive timestamps. A client may have waited for the last reply.
  input_time_ = std::max(
      last_drain_time_,
      context_.loop.get_stall_detector().get_earliest_arrival_time(context_.loop.get_time()));
  const auto remainder = consume_input(bytes);
  backlog_.assign(remainder.begin(), remainder.end());
  if (state_ == State::kRequestPayload && destination_ != nullptr && !is_blocked_) {
    connection_->set_receive_destination(
        payload_.get_slice(payload_.size() - missing_size_, missing_size_));
  }
  finish_event();
}

// The protocol requires the requests before a disconnect command to finish. Any other close
// cancels them.
void Session::handle_close() {
  is_closed_ = true;
  if (state_ != State::kDisconnecting) {
    state_ = State::kFailed;
  }
  finish_event();
}

void Session::handle_drain() {
  last_drain_time_ = context_.loop.get_time();
  account_.release_requests(std::exchange(unsent_count_, 0),
                            std::exchange(unsent_charged_bytes_, 0));
  resume_input();
}

void Session::resume_input() {
  if (std::exchange(is_blocked_, false)) {
    may_have_missed_close_ = writer_.has_value();
    const size_t remaining_size =
        consume_input(std::span(backlog_).subspan(backlog_offset_)).size();
    backlog_offset_ = backlog_.size() - remaining_size;
    if (remaining_size == 0) {
      backlog_ = std::vector<std::byte>();
      backlog_offset_ = 0;
    }
  }
  finish_event();
}

void Session::finish_event() {
  const bool is_disconnected = state_ == State::kDisconnecting && executing_count_ == 0 &&
                               (is_closed_ || connection_->get_queued_bytes() == 0);
  if (is_disconnected && is_remote() && !is_closed_) {
    start_lingering();
  } else if (state_ == State::kFailed || (is_disconnected && (is_closed_ || !await_saved_end()))) {
    std::exchange(on_finished_, nullptr)();
  } else {
    update_pause();
  }
}

// A snapshot's reader often keeps running, and would count as a user again if the gateway crashed
// before its next save. So the close that confirms the disconnect waits for that save.
bool Session::await_saved_end() {
  if (export_.volume && export_.volume->is_read_only()) {
    record_end();
    export_.volume.reset();
    if (context_.directory.save_users(lifetime_.bind([this] { handle_close(); }))) {
      linger_timer_.start(kLingerTimeout, [this] { handle_close(); });
    }
  }
  return linger_timer_.is_pending();
}

void Session::update_pause() {
  // A client sends no request during its handshake. If an inspection counted as a pause, frequent
  // new connections would delay a first write without a bound.
  if (std::exchange(was_blocked_, is_blocked_) != is_blocked_ &&
      (submitted_count_ > 0 || has_partial_request())) {
    resume_time_ = context_.loop.get_time();
  }
  const bool should_pause =
      is_blocked_ || inspection_timer_.is_pending() || (is_draining_ && is_paused_by_drain());
  if (std::exchange(is_paused_, should_pause) != should_pause) {
    connection_->set_receiving_paused(is_paused_);
  }
}

// Closing a TCP socket with unread input, such as the client's close_notify, resets the connection
// and discards the replies that the operating system has yet to send.
void Session::start_lingering() {
  if (!linger_timer_.is_pending()) {
    linger_timer_.start(kLingerTimeout, [this] { handle_close(); });
    connection_->set_receiving_paused(false);
  }
}

std::span<const std::byte> Session::consume_input(std::span<const std::byte> bytes) {
  while (!is_blocked_) {
    const size_t size = std::min(missing_size_, bytes.size());
    if (destination_ != nullptr) {
      destination_ = destination_ == bytes.data() ? destination_ + size
                                                  : std::copy_n(bytes.data(), size, destination_);
    }
    bytes = bytes.subspan(size);
    missing_size_ -= size;
    if (missing_size_ > 0) {
      break;
    }
    run_step();
  }
  return bytes;
}

void Session::expect_input(State state, std::byte* destination, size_t size) {
  state_ = state;
  destination_ = destination;
  missing_size_ = size;
}

void Session::run_step() {
  switch (state_) {
    case State::kClientFlags:
      return process_client_flags();
    case State::kOptionHeader:
      return process_option_header();
    case State::kOptionPayload:
      return process_option_payload();
    case State::kRequestHeader:
      return process_request_header();
    case State::kAdmission:
      return admit_request();
    case State::kRequestPayload:
      return execute_request();
    case State::kDisconnecting:  // Not reading the end of the stream keeps replies flowing.
    case State::kFailed:
      is_blocked_ = true;
  }
}

void Session::process_client_flags() {
  const auto result = handshake_->handle_client_flags(PacketReader(header_).read_field<uint32_t>());
  if (!result) {
    return fail_connection(result.error().message);
  }
  expect_input(State::kOptionHeader, header_.data(), kOptionHeaderSize);
}

void Session::process_option_header() {
  // At most one option's replies are queued.
  if (connection_->get_queued_bytes() > 0) {
    is_blocked_ = true;
    return;
  }
  PacketReader reader(header_);
  if (const auto magic = reader.read_field<uint64_t>(); magic != kOptionMagic) {
    return fail_connection(fmt::format("option magic={:#x}, expected {:#x}", magic, kOptionMagic));
  }
  option_ = reader.read_field<Option>();
  option_size_ = reader.read_field<uint32_t>();
  payload_ = Buffer::allocate(option_size_ <= Handshake::kMaxOptionSize ? option_size_ : 0);
  expect_input(State::kOptionPayload, payload_.data(), option_size_);
}

void Session::process_option_payload() {
  const Buffer payload = std::move(payload_);
  const auto progress = payload.size() == option_size_
                            ? handshake_->handle_option(option_, payload.get_bytes())
                            : handshake_->reject_oversized_option(option_, option_size_);
  if (!progress) {
    return fail_connection(progress.error().message);
  }
  switch (*progress) {
    case Handshake::Progress::kNegotiating:
      return expect_input(State::kOptionHeader, header_.data(), kOptionHeaderSize);
    case Handshake::Progress::kAborted:
      return expect_input(State::kDisconnecting, nullptr, 0);
    case Handshake::Progress::kComplete:
      return finish_handshake();
  }
}

void Session::finish_handshake() {
  export_ = handshake_->take_export();
  handshake_.reset();
  handshake_timer_.cancel();
  start_transmission();
  if (writer_) {
    writer_->follow_older_writers();
  }
}

void Session::start_transmission() {
  account_.set_export_name(export_.name);
  volume_id_ = reload::find_volume_id(export_.volume.get());
  if (export_.volume && !export_.volume->is_read_only()) {
    writer_.emplace(export_.volume->get_writer_order(), context_.loop,
                    static_cast<WriterOrder::Source*>(this), [this] { resume_input(); });
  }
  expect_input(State::kRequestHeader, header_.data(), kRequestHeaderSize);
}

void Session::process_request_header() {
  const auto request = decode_request(header_);
  if (!request) {
    return fail_connection(request.error().message);
  }
  if (request->command == Command::kDisconnect) {
    return expect_input(State::kDisconnecting, nullptr, 0);
  }
  request_ = *request;
  request_input_time_ = input_time_;
  request_failure_ = validate_request(request_, export_);
  expect_input(State::kAdmission, nullptr, 0);
}

// A mutation takes no memory while it waits for older connections, because they may need it.
void Session::admit_request() {
  if ((writer_ && is_mutation(request_) && !request_failure_ && !writer_->poll_older_writers()) ||
      !account_.try_charge_request(request_failure_ ? 0 : get_charged_bytes(request_, export_))) {
    is_blocked_ = true;
    return;
  }
  const size_t payload_size = get_payload_size(request_);
  payload_ = Buffer::allocate(request_failure_ ? 0 : payload_size);
  progress_time_ = payload_start_time_ = context_.loop.get_time();
  expect_input(State::kRequestPayload, payload_.data(), payload_size);
}

void Session::execute_request() {
  if (writer_ && is_mutation(request_) && !request_failure_) {
    // A blocked connection does not read its end-of-stream, and another writer may have followed
    // the close.
    if (std::exchange(may_have_missed_close_, false) && is_abandoned()) {
      return expect_input(State::kFailed, nullptr, 0);
    }
    if (!writer_->poll_mutation_allowed()) {
      is_blocked_ = true;
      return;
    }
  }
  ++submitted_count_;
  expect_input(State::kRequestHeader, header_.data(), kRequestHeaderSize);
  if (request_failure_) {
    count_rare_path<"nbd.invalid_request">();
    return queue_reply(encode_failure(request_, *request_failure_, export_.has_structured_replies),
                       0);
  }
  // A completed write is already durable, so a flush and the FUA flag need no work.
  if (request_.command == Command::kFlush) {
    return queue_reply(encode_success(request_), 0);
  }
  if (!export_.volume) {
    return queue_reply(encode_failure(request_, {Status::kIoError, "the export has ended"},
                                      export_.has_structured_replies),
                       get_charged_bytes(request_, export_));
  }

  ++executing_count_;
  const auto on_mutated = [this, request = request_](Result<> result) {
    result ? complete_request(request, encode_success(request))
           : fail_request(request, result.error());
  };
  const auto on_read = [this, request = request_](Result<std::vector<Buffer>> data) {
    data ? complete_request(request, encode_read_header(request, export_.has_structured_replies),
                            *data)
         : fail_request(request, data.error());
  };
  const auto on_queried = [this, request = request_](Result<Packet> reply) {
    reply ? complete_request(request, *reply) : fail_request(request, reply.error());
  };
  BlockDevice& device = *export_.volume;
  const IoOptions options{export_.is_background, request_input_time_};
  switch (request_.command) {
    case Command::kRead:
      return device.read(request_.offset, request_.size, on_read, options);
    case Command::kWrite:
      return device.write(request_.offset, std::move(payload_), on_mutated, options);
    case Command::kBlockStatus:
      return query_block_status(export_, request_, on_queried);
    default:  // kTrim or kWriteZeroes.
      return device.write_zeroes(request_.offset, request_.size, on_mutated, options);
  }
}

void Session::fail_connection(std::string_view cause) {
  count_rare_path<"nbd.protocol_error">();
  spdlog::warn("nbd: closing a connection (export={}): {}", export_.name,
               absl::CHexEscape(std::string(cause)));
  expect_input(State::kFailed, nullptr, 0);
}

void Session::complete_request(const Request& request, const Packet& reply,
                               std::span<Buffer> data) {
  --executing_count_;
  queue_reply(reply, get_charged_bytes(request, export_));
  for (Buffer& buffer : data) {
    connection_->send(std::move(buffer));
  }
  finish_event();
}

void Session::fail_request(const Request& request, const Error& error) {
  const Failure failure{error.code == ErrorCode::kNoSpace ? Status::kNoSpace : Status::kIoError,
                        error.message};
  complete_request(request, encode_failure(request, failure, export_.has_structured_replies));
}

void Session::queue_reply(const Packet& reply, size_t charged_bytes) {
  progress_time_ = context_.loop.get_time();
  if (unsent_count_++ == 0) {
    first_unsent_time_ = progress_time_;
  }
  unsent_charged_bytes_ += charged_bytes;
  connection_->send(reply.get_bytes());
}

}  // namespace steadydisk::nbd
