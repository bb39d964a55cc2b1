#include "etcd/etcd_store.h"

#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/host_and_port.h"
#include "etcd/etcd_api.pb.h"
#include "etcd/etcd_client.h"
#include "tls/certificate.h"
#include "tls/credential.h"
#include "uring/uring_network.h"

namespace steadydisk {
namespace etcd {
namespace {

constexpr EtcdClient::Method kRange{"/etcdserverpb.KV/Range", /*is_idempotent=*/true};
constexpr EtcdClient::Method kCompact{"/etcdserverpb.KV/Compact", /*is_idempotent=*/true};
// A repeated transaction could report a failed condition although its first attempt committed.
constexpr EtcdClient::Method kTransaction{"/etcdserverpb.KV/Txn", /*is_idempotent=*/false};
constexpr std::string_view kStatus = "/etcdserverpb.Maintenance/Status";
constexpr std::string_view kWatch = "/etcdserverpb.Watch/Watch";

Result<EtcdAddress> parse_endpoint(const std::string& endpoint,
                                   const std::filesystem::path& tls_directory) {
  absl::string_view text = absl::StripSuffix(endpoint, "/");
  const bool needs_tls = absl::ConsumePrefix(&text, "https://");
  const bool has_tls = !absl::ConsumePrefix(&text, "http://") && !tls_directory.empty();
  const std::string address(text);
  if (parse_host_and_port(address).value_or(HostAndPort{}).port == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "etcd endpoint='{}' is not [http://|https://]HOST:PORT", endpoint);
  }
  if (has_tls) {
    return tls::Credential::load_directory(tls_directory).map([&](const auto& credential) {
      return EtcdAddress{address, credential};
    });
  }
  if (needs_tls || !is_loopback_address(address)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "etcd endpoint='{}' requires TLS: set tls_directory, and do not use http://",
                      endpoint);
  }
  return EtcdAddress{address};
}

KeyValueStore::Page convert_page(RangeResponse&& response) {
  KeyValueStore::Page page{.has_more = response.more(),
                           .revision = response.header().revision(),
                           .range_key_count = static_cast<size_t>(response.count())};
  for (KeyValue& item : *response.mutable_kvs()) {
    page.items.push_back(
        {std::move(*item.mutable_key()), std::move(*item.mutable_value()), item.mod_revision()});
  }
  return page;
}

Result<KeyValueStore::Revision> convert_outcome(const TxnResponse& response) {
  if (!response.succeeded()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "etcd transaction: a condition does not hold at revision={}",
                      response.header().revision());
  }
  return response.header().revision();
}

Result<KeyValueStore::Update> convert_update(EtcdClient::Message* message) {
  auto& response = static_cast<WatchResponse&>(*message);
  if (response.canceled()) {
    return make_error(ErrorCode::kUnavailable,
                      "etcd has cancelled the watch (compact_revision={} reason='{}')",
                      response.compact_revision(), response.cancel_reason());
  }
  KeyValueStore::Update update;
  for (Event& event : *response.mutable_events()) {
    update.transaction_count += update.revision != event.kv().mod_revision() ? 1 : 0;
    update.revision = event.kv().mod_revision();
    KeyValueStore::Change& change = update.changes.emplace_back();
    change.key = std::move(*event.mutable_kv()->mutable_key());
    if (event.type() == Event::PUT) {
      change.value = std::move(*event.mutable_kv()->mutable_value());
    }
  }
  return update;
}

KeyValueStore::ServerStatus convert_status(const EtcdClient::Endpoint& endpoint,
                                           const Result<StatusResponse>& response) {
  const std::string& address = endpoint.address.host_and_port;
  if (!response) {
    return {.endpoint = address};
  }
  const Result<tls::CertificateInfo> certificate =
      tls::parse_certificates(endpoint.certificate, address).and_then([](const auto& chain) {
        return tls::inspect_certificate(*chain.front());
      });
  return {address,
          true,
          static_cast<uint64_t>(response->db_size()),
          {response->errors().begin(), response->errors().end()},
          certificate ? absl::ToUnixSeconds(certificate->expiry_time) : 0};
}

class EtcdStore final : public KeyValueStore {
 public:
  EtcdStore(UringEventLoop& loop, const std::vector<EtcdAddress>& addresses, Duration timeout)
      : client_(loop, addresses, timeout), loop_(loop) {}

  void read_range(std::string begin_key, std::string end_key, size_t limit,
                  Callback<Result<Page>> on_done) override {
    // etcd rejects an empty key, and gives special meanings to a range_end of "" or "\0" and to a
    // limit of zero.
    const std::string min_key(1, '\0');
    begin_key = std::max(begin_key, min_key);
    if (end_key <= begin_key) {
      begin_key = end_key = "\1";
    }
    RangeRequest request;
    request.set_key(std::move(begin_key));
    request.set_range_end(std::move(end_key));
    request.set_limit(std::clamp<size_t>(limit, 1, std::numeric_limits<int32_t>::max()));
    client_.call_method<RangeResponse>(
        kRange, std::move(request),
        [limit, on_done = std::move(on_done)](Result<RangeResponse> response) mutable {
          Result<Page> page = std::move(response).map(convert_page);
          if (page && page->items.size() > limit) {
            page->items.clear();
            page->has_more = true;
          }
          on_done(std::move(page));
        });
  }

  void commit_transaction(std::vector<Condition> conditions, std::vector<Change> changes,
                          Callback<Result<Revision>> on_done) override {
    TxnRequest request;
    for (Condition& condition : conditions) {
      Compare& compare = *request.add_compare();
      compare.set_target(Compare::MOD);
      compare.set_key(std::move(condition.key));
      compare.set_mod_revision(condition.revision);
    }
    for (Change& change : changes) {
      RequestOp& operation = *request.add_success();
      if (change.value) {
        operation.mutable_request_put()->set_key(std::move(change.key));
        operation.mutable_request_put()->set_value(std::move(*change.value));
      } else {
        operation.mutable_request_delete_range()->set_key(std::move(change.key));
      }
    }
    client_.call_method<TxnResponse>(
        kTransaction, std::move(request),
        [on_done = std::move(on_done)](Result<TxnResponse> response) mutable {
          on_done(response.and_then(convert_outcome));
        });
  }

  std::shared_ptr<void> watch_range(std::string begin_key, std::string end_key,
                                    Revision first_revision,
                                    Callback<Result<Update>> on_update) override {
    auto request = std::make_unique<WatchRequest>();
    request->mutable_create_request()->set_key(std::move(begin_key));
    request->mutable_create_request()->set_range_end(std::move(end_key));
    request->mutable_create_request()->set_start_revision(first_revision);
    return client_.open_stream(
        kWatch, std::move(request), std::make_unique<WatchResponse>(),
        [on_update = std::move(on_update)](Result<EtcdClient::Message*> response) mutable {
          Result<Update> update = response.and_then(convert_update);
          if (update && !update->changes.empty()) {
            on_update(std::move(update));
          } else if (!update && on_update) {
            std::exchange(on_update, nullptr)(std::move(update));
          }
        });
  }

  void compact_history(Revision revision) override {
    CompactionRequest request;
    request.set_revision(revision);
    // A refusal means that the revision is already compacted, and the client logs any other
    // failure.
    client_.call_method<CompactionResponse>(kCompact, std::move(request), [](const auto&) {});
  }

  void probe_servers(Callback<std::vector<ServerStatus>> on_done) override {
    struct Probe {
      std::vector<ServerStatus> statuses;
      Callback<std::vector<ServerStatus>> on_done;
      size_t finished_count = 0;
    };
    const auto probe = std::make_shared<Probe>(
        Probe{std::vector<ServerStatus>(client_.get_endpoints().size()), std::move(on_done)});
    for (size_t index = 0; index < probe->statuses.size(); ++index) {
      client_.call_method<StatusResponse>(
          {.name = kStatus, .endpoint_index = index}, StatusRequest(),
          [this, probe, index](const Result<StatusResponse>& response) {
            if (response) {
              refresh_certificate(index);
            }
            probe->statuses[index] = convert_status(client_.get_endpoints()[index], response);
            if (++probe->finished_count == probe->statuses.size()) {
              probe->on_done(std::move(probe->statuses));
            }
          });
    }
  }

 private:
  void refresh_certificate(size_t index) {
    Instant& refresh_time = refresh_times_.try_emplace(index, Instant::min()).first->second;
    if (client_.get_endpoints()[index].address.credential && refresh_time <= loop_.get_time()) {
      refresh_time = loop_.get_time() + kCertificateRefreshInterval;
      client_.call_method<StatusResponse>(
          {.name = kStatus, .endpoint_index = index, .fetches_certificate = true}, StatusRequest(),
          [](const auto&) {});
    }
  }

  EtcdClient client_;
  UringEventLoop& loop_;
  std::map<size_t, Instant> refresh_times_;  // Of the certificates, by endpoint index.
};

}  // namespace
}  // namespace etcd

Result<std::unique_ptr<KeyValueStore>> open_etcd_store(UringEventLoop& loop,
                                                       const EtcdOptions& options) {
  if (options.endpoints.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the list of etcd endpoints is empty");
  }
  std::vector<etcd::EtcdAddress> addresses;
  for (const std::string& endpoint : options.endpoints) {
    auto address = etcd::parse_endpoint(endpoint, options.tls_directory);
    if (!address) {
      return tl::unexpected(std::move(address.error()));
    }
    addresses.push_back(std::move(*address));
  }
  return std::make_unique<etcd::EtcdStore>(loop, addresses, options.request_timeout);
}

}  // namespace steadydisk
