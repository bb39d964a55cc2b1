#include "etcd/etcd_client.h"

#include <grpc/grpc_security_constants.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <grpcpp/security/credentials.h>

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <utility>

namespace steadydisk::etcd {
namespace {

// gRPC 1.51's default resolver, c-ares, can shut down a descriptor that it has already closed and
// that this process has reused (grpc/grpc#33871). gRPC reads the variable once, and setenv() is
// safe only before the first thread starts.
[[gnu::constructor]] void select_native_resolver() {
  setenv("GRPC_DNS_RESOLVER", "native", /*replace=*/1);
}

std::shared_ptr<grpc::ChannelCredentials> create_credentials(
    const tls::Credential::Pointer& credential) {
  if (!credential) {
    return grpc::InsecureChannelCredentials();
  }
  const tls::CredentialFiles& files = credential->get_files();
  return grpc::SslCredentials({.pem_root_certs = files.authorities,
                               .pem_private_key = files.key,
                               .pem_cert_chain = files.certificate});
}

tls::Credential::Pointer find_credential(const std::vector<EtcdAddress>& addresses) {
  const auto address = std::ranges::find_if(
      addresses, [](const EtcdAddress& other) { return other.credential != nullptr; });
  return address != addresses.end() ? address->credential : nullptr;
}

std::shared_ptr<grpc::Channel> create_channel(const EtcdAddress& address) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  // gRPC 1.51's retry filter aborts the process on a response without a status (grpc/grpc#34683).
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  // The default backoff grows to two minutes.
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 250);
  // Despite its name, this is the connect timeout.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 2000);
  // Detects a dead host. etcd closes a connection that pings more often than every 5 s.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 10000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 5000);
  arguments.SetMaxReceiveMessageSize(-1);  // The caller's page limit bounds a response.
  return grpc::CreateCustomChannel("dns:///" + address.host_and_port,
                                   create_credentials(address.credential), arguments);
}

// Every other status leaves the outcome unknown. Even "database space exceeded" can follow a
// commit.
bool is_refusal(const grpc::Status& status) {
  return status.error_code() == grpc::StatusCode::INVALID_ARGUMENT ||
         status.error_code() == grpc::StatusCode::OUT_OF_RANGE;
}

}  // namespace

struct EtcdClient::Call {
  Method method;
  std::unique_ptr<Message> request;
  std::unique_ptr<Message> response;
  Callback<Result<Message*>> on_done;
  size_t attempt_count = 0;
  size_t endpoint_index = 0;
  std::shared_ptr<grpc::Channel> own_channel;  // Set if the call fetches the certificate.
  std::optional<grpc::ClientContext> context;
  std::unique_ptr<grpc::ClientAsyncResponseReader<Message>> reader;  // Allocated in `context`.
  grpc::Status status;
  Completion completion;
};

// It has one operation in the completion queue at a time.
struct EtcdClient::Stream {
  enum class Operation : uint8_t { kStart, kWrite, kRead, kFinish };

  std::unique_ptr<Message> request;
  std::unique_ptr<Message> response;
  Callback<Result<Message*>> on_response;
  std::weak_ptr<void> handle;
  std::shared_ptr<grpc::ClientContext> context = std::make_shared<grpc::ClientContext>();
  std::unique_ptr<grpc::ClientAsyncReaderWriter<Message, Message>> channel;
  Operation operation = Operation::kStart;
  grpc::Status status;
  Completion completion;
};

EtcdClient::EtcdClient(UringEventLoop& loop, const std::vector<EtcdAddress>& addresses,
                       Duration timeout)
    : loop_(loop),
      timeout_(timeout),
      reloader_(find_credential(addresses)),
      completion_thread_([this] { forward_completions(); }) {
  for (const EtcdAddress& address : addresses) {
    endpoints_.push_back({address, create_channel(address)});
  }
}

EtcdClient::~EtcdClient() {
  for (const auto& [key, call] : calls_) {
    call->context->TryCancel();
  }
  for (const auto& [key, stream] : streams_) {
    stream->context->TryCancel();
  }
  completion_queue_.Shutdown();
  completion_thread_.join();
}

void EtcdClient::start_call(Method method, std::unique_ptr<Message> request,
                            std::unique_ptr<Message> response, Callback<Result<Message*>> on_done) {
  auto call = std::make_unique<Call>();
  call->method = method;
  call->request = std::move(request);
  call->response = std::move(response);
  call->on_done = std::move(on_done);
  Call* key = call.get();
  call->completion = [this, key](bool /*is_ok*/) { finish_attempt(*key); };
  calls_.emplace(key, std::move(call));
  start_attempt(*key, method.endpoint_index.value_or(endpoint_index_));
}

void EtcdClient::start_attempt(Call& call, size_t endpoint_index) {
  ++call.attempt_count;
  call.endpoint_index = endpoint_index;
  call.reader.reset();
  grpc::ClientContext& context = call.context.emplace();
  if (call.method.fetches_certificate) {
    const EtcdAddress& address = endpoints_[endpoint_index].address;
    call.own_channel =
        create_channel({address.host_and_port, credential_ ? credential_ : address.credential});
  }
  const Duration timeout = call.own_channel ? kCertificateRefreshInterval : timeout_;
  context.set_deadline(gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                                    gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN)));
  // A member that is cut off from its leader then fails at once.
  context.AddMetadata("hasleader", "true");
  grpc::TemplatedGenericStub<Message, Message> stub(
      call.own_channel ? call.own_channel : endpoints_[endpoint_index].channel);
  call.reader = stub.PrepareUnaryCall(&context, std::string(call.method.name), *call.request,
                                      &completion_queue_);
  call.reader->StartCall();
  call.reader->Finish(call.response.get(), &call.status, &call.completion);
}

void EtcdClient::finish_attempt(Call& call) {
  if (call.own_channel && call.status.ok()) {
    for (const grpc::string_ref& certificate :
         call.context->auth_context()->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME)) {
      endpoints_[call.endpoint_index].certificate.assign(certificate.data(), certificate.size());
    }
  } else if (!call.method.endpoint_index && !call.status.ok() && !is_refusal(call.status)) {
    const size_t next_index = (call.endpoint_index + 1) % endpoints_.size();
    if (endpoint_index_ == call.endpoint_index) {
      endpoint_index_ = next_index;
    }
    if (call.method.is_idempotent && call.attempt_count < endpoints_.size()) {
      return start_attempt(call, next_index);
    }
  }
  // The callback may destroy this client.
  const auto finished_call = calls_.extract(&call);
  if (call.status.ok()) {
    return call.on_done(call.response.get());
  }
  const auto error = make_error(
      is_refusal(call.status) ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable,
      "etcd {} on endpoint={}: {}", call.method.name,
      endpoints_[call.endpoint_index].address.host_and_port, call.status.error_message());
  if (!is_refusal(call.status)) {
    warning_.log_warning(loop_.get_time(), error.value().message);
  }
  call.on_done(error);
}

std::shared_ptr<void> EtcdClient::open_stream(std::string_view method_name,
                                              std::unique_ptr<Message> request,
                                              std::unique_ptr<Message> response,
                                              Callback<Result<Message*>> on_response) {
  auto owner = std::make_unique<Stream>();
  Stream* stream = owner.get();
  streams_.emplace(stream, std::move(owner));
  stream->request = std::move(request);
  stream->response = std::move(response);
  stream->on_response = std::move(on_response);
  stream->completion = [this, stream](bool is_ok) { advance_stream(*stream, is_ok); };
  // A member that is cut off from its leader then ends the stream.
  stream->context->AddMetadata("hasleader", "true");
  grpc::TemplatedGenericStub<Message, Message> stub(endpoints_[endpoint_index_].channel);
  stream->channel =
      stub.PrepareCall(stream->context.get(), std::string(method_name), &completion_queue_);
  stream->channel->StartCall(&stream->completion);
  std::shared_ptr<void> handle(stream,
                               [context = stream->context](void*) { context->TryCancel(); });
  stream->handle = handle;
  return handle;
}

void EtcdClient::advance_stream(Stream& stream, bool is_ok) {
  using Operation = Stream::Operation;
  if (stream.operation == Operation::kFinish) {
    const auto finished_stream = streams_.extract(&stream);
    if (!stream.handle.expired()) {
      stream.on_response(make_error(ErrorCode::kUnavailable, "etcd stream has ended: {}",
                                    stream.status.error_message()));
    }
  } else if (!is_ok || stream.handle.expired()) {
    stream.operation = Operation::kFinish;
    stream.channel->Finish(&stream.status, &stream.completion);
  } else if (stream.operation == Operation::kStart) {
    stream.operation = Operation::kWrite;
    stream.channel->Write(*stream.request, &stream.completion);
  } else {
    if (std::exchange(stream.operation, Operation::kRead) == Operation::kRead) {
      stream.on_response(stream.response.get());
    }
    stream.channel->Read(stream.response.get(), &stream.completion);
  }
}

// A renewal closes no working connection, since a new one may be impossible.
void EtcdClient::update_channels(const tls::Credential::Pointer& credential) {
  for (Endpoint& endpoint : endpoints_) {
    if (endpoint.address.credential && endpoint.address.credential != credential &&
        endpoint.channel->GetState(/*try_to_connect=*/false) != GRPC_CHANNEL_READY) {
      endpoint.address.credential = credential;
      endpoint.channel = create_channel(endpoint.address);
    }
  }
  credential_ = credential;
}

void EtcdClient::forward_completions() {
  void* tag = nullptr;
  bool is_ok = false;
  while (completion_queue_.Next(&tag, &is_ok)) {
    loop_.post(lifetime_.bind([this, tag, is_ok, credential = reloader_.get_credential()] {
      update_channels(credential);
      (*static_cast<Completion*>(tag))(is_ok);
    }));
  }
}

}  // namespace steadydisk::etcd
