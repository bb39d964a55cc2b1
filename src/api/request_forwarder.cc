#include "api/request_forwarder.h"

#include <future>

#include "admin/status_code.h"

namespace steadydisk::api {
namespace {

constexpr Duration kCancellationCheckInterval = 100ms;

// Lets the event loop check a call, whose context ends when its gRPC thread returns.
class CallMonitor {
 public:
  explicit CallMonitor(const grpc::ServerContext& context) : context_(&context) {}

  // The call's thread may return once this has been true, or once the request has its reply.
  bool check_cancellation() {
    const std::lock_guard lock(mutex_);
    if (context_ != nullptr && context_->IsCancelled()) {
      context_ = nullptr;
    }
    return context_ == nullptr;
  }

 private:
  std::mutex mutex_;
  const grpc::ServerContext* context_;
};

}  // namespace

RequestForwarder::RequestForwarder(UringEventLoop& loop, Runtime runtime,
                                   std::vector<std::string> manager_addresses,
                                   Authenticator& authenticator)
    : loop_(loop), authenticator_(authenticator), client_(runtime, std::move(manager_addresses)) {}

grpc::Status RequestForwarder::forward_request(const grpc::ServerContext& context,
                                               proto::AdminRequest request,
                                               proto::AdminReply& reply) {
  const auto admission = admit_call(context);
  if (!admission) {
    return admission.error();
  }
  *request.mutable_caller() = **admission;
  return send_request(context, *admission, std::move(request), reply);
}

tl::expected<RequestForwarder::Admission, grpc::Status> RequestForwarder::admit_call(
    const grpc::ServerContext& context) {
  const Result<PeerIdentity> identity = authenticator_.identify_caller(context);
  if (!identity) {
    return tl::unexpected(grpc::Status(grpc::UNAUTHENTICATED, identity.error().message));
  }
  const std::string name = identity->format_identity();
  if (!admit_request(name)) {
    return tl::unexpected(grpc::Status(
        grpc::UNAVAILABLE,
        fmt::format("too many concurrent requests: the limits are {} for {}, and {} in total",
                    kMaxRequestsPerCaller, name, kMaxRequests)));
  }
  auto caller = std::make_unique<proto::Caller>();
  caller->set_role(std::string(get_role_name(identity->role)));
  caller->set_name(identity->name);
  caller->set_serial_number(identity->serial_number);
  return Admission(caller.release(), [this, name](const proto::Caller* released) {
    release_request(name);
    delete released;
  });
}

grpc::Status RequestForwarder::send_request(const grpc::ServerContext& context, Admission admission,
                                            proto::AdminRequest request, proto::AdminReply& reply) {
  const auto promise = std::make_shared<std::promise<Result<proto::AdminReply>>>();
  std::future<Result<proto::AdminReply>> future = promise->get_future();
  const auto monitor = std::make_shared<CallMonitor>(context);
  loop_.post([this, admission = std::move(admission), promise, monitor,
              request = std::move(request)]() mutable {
    client_.send_request(
        std::move(request),
        [admission = std::move(admission), promise](Result<proto::AdminReply> result) mutable {
          admission.reset();
          promise->set_value(std::move(result));
        },
        [monitor] { return monitor->check_cancellation(); });
  });
  while (future.wait_for(kCancellationCheckInterval) != std::future_status::ready) {
    if (monitor->check_cancellation()) {
      return {grpc::UNAVAILABLE, "the call was cancelled; the request may still take effect"};
    }
  }
  Result<proto::AdminReply> result = future.get();
  if (!result) {
    return {static_cast<grpc::StatusCode>(get_status_code(result.error().code)),
            result.error().message};
  }
  reply = std::move(*result);
  return grpc::Status::OK;
}

bool RequestForwarder::admit_request(const std::string& caller) {
  const std::lock_guard lock(mutex_);
  int& count = request_counts_[caller];
  if (count == kMaxRequestsPerCaller || total_request_count_ == kMaxRequests) {
    return false;
  }
  ++count;
  ++total_request_count_;
  return true;
}

void RequestForwarder::release_request(const std::string& caller) {
  const std::lock_guard lock(mutex_);
  --request_counts_[caller];
  --total_request_count_;
}

}  // namespace steadydisk::api
