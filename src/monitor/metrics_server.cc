#include "monitor/metrics_server.h"

#include <spdlog/spdlog.h>

#include "monitor/metrics_format.h"

namespace steadydisk {
namespace {

// Beyond this the oldest is closed, so stalled clients cannot keep a new one out.
constexpr size_t kMaxConnectionCount = 256;
constexpr size_t kMaxRequestBytes = 8192;
constexpr Duration kConnectionTimeout = 60s;
// Below Prometheus's default scrape timeout of 10 s, so that it records the failure.
constexpr AdminTimeouts kStatusTimeouts = {.leader_timeout = 4s, .request_timeout = 8s};
// Bounds the step on the manager's event loop to about a millisecond.
constexpr uint32_t kVolumesPerPage = 1000;

}  // namespace

MetricsServer::MetricsServer(Runtime runtime, std::vector<std::string> manager_addresses)
    : runtime_(runtime), client_(runtime, std::move(manager_addresses), kStatusTimeouts) {}

Result<> MetricsServer::listen_on(const std::string& address) {
  listen_address_ = address;
  return runtime_.network
      .listen(address, [this](auto connection) { accept_connection(std::move(connection)); })
      .map([this](std::unique_ptr<Listener> listener) { listener_ = std::move(listener); });
}

void MetricsServer::accept_connection(std::unique_ptr<Connection> connection) {
  if (scrapes_.size() >= kMaxConnectionCount) {
    scrapes_.erase(scrapes_.begin());
  }
  const uint64_t id = ++last_id_;
  Scrape& scrape = scrapes_.try_emplace(id, runtime_.loop).first->second;
  const auto close_connection = [this, id] { scrapes_.erase(uint64_t{id}); };
  scrape.timer.start(kConnectionTimeout, close_connection);
  scrape.connection = std::move(connection);
  scrape.connection->start({
      .on_data = [this, &scrape](std::span<const std::byte> bytes) { handle_data(scrape, bytes); },
      .on_close = [close_connection](const Error&) { close_connection(); },
      .on_drain =
          [close_connection, &scrape] {
            if (scrape.state == Scrape::State::kSending) {
              close_connection();
            }
          },
  });
}

void MetricsServer::handle_data(Scrape& scrape, std::span<const std::byte> bytes) {
  if (scrape.state != Scrape::State::kReceiving) {
    return;
  }
  scrape.request.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  if (scrape.request.size() > kMaxRequestBytes) {
    send_response(scrape, "431 Request Header Fields Too Large", {});
  } else if (scrape.request.find("\r\n\r\n") == std::string::npos) {
    return;
  } else if (!scrape.request.starts_with("GET /metrics ") &&
             !scrape.request.starts_with("GET /metrics?")) {
    send_response(scrape, "404 Not Found", {});
  } else {
    scrape.state = Scrape::State::kWaiting;
    if (!std::exchange(is_status_requested_, true)) {
      proto::AdminRequest request;
      request.mutable_get_status()->set_with_late_write_counts(true);
      request.mutable_get_status()->set_with_backups(true);
      client_.send_request(std::move(request), [this](const auto& reply) { handle_status(reply); });
    }
  }
}

void MetricsServer::handle_status(const Result<proto::AdminReply>& reply) {
  if (!reply) {
    spdlog::warn("{}", reply.error().message);
    answer_scrapes();
    return;
  }
  status_reply_ = *reply;
  // A manager cannot tell an exporter from a person with its role.
  proto::ClientCertificate& certificate =
      *status_reply_->mutable_status()->add_client_certificates();
  certificate.set_role("exporter");
  certificate.set_name(listen_address_);
  certificate.set_certificate_expiry_unix_seconds(runtime_.network.get_certificate_expiry());
  fetch_volume_counters("");
}

void MetricsServer::fetch_volume_counters(const std::string& page_token) {
  proto::AdminRequest request;
  proto::ListPage& page = *request.mutable_list_volume_counters()->mutable_page();
  page.set_size(kVolumesPerPage);
  page.set_token(page_token);
  client_.send_request(std::move(request), [this](const Result<proto::AdminReply>& reply) {
    if (!reply) {
      spdlog::warn("cannot list the volumes' counters: {}", reply.error().message);
      answer_scrapes();
      return;
    }
    status_reply_->mutable_volume_counters()->MergeFrom(reply->volume_counters());
    reply->next_page_token().empty() ? answer_scrapes()
                                     : fetch_volume_counters(reply->next_page_token());
  });
}

void MetricsServer::answer_scrapes() {
  is_status_requested_ = false;
  const std::optional<proto::AdminReply> reply = std::exchange(status_reply_, std::nullopt);
  const std::string text =
      format_metrics(reply ? &*reply : nullptr, client_.list_alarmed_etcd_members());
  const Buffer body = Buffer::copy_from(std::as_bytes(std::span(text)));
  for (auto& [id, scrape] : scrapes_) {
    if (scrape.state == Scrape::State::kWaiting) {
      send_response(scrape, "200 OK", body);
    }
  }
}

void MetricsServer::send_response(Scrape& scrape, std::string_view status, const Buffer& body) {
  const std::string header = fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n",
      status, body.size());
  scrape.state = Scrape::State::kSending;
  scrape.connection->send(std::as_bytes(std::span(header)));
  scrape.connection->send(body);
}

}  // namespace steadydisk
