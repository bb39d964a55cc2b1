#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "admin/admin_client.h"

namespace steadydisk {

// Answers "GET /metrics" with the cluster's status, one request for each connection. Concurrent
// scrapes share their requests to the manager.
class MetricsServer {
 public:
  MetricsServer(Runtime runtime, std::vector<std::string> manager_addresses);

  Result<> listen_on(const std::string& address);

 private:
  struct Scrape {
    enum class State : uint8_t { kReceiving, kWaiting, kSending };

    explicit Scrape(EventLoop& loop) : timer(loop) {}

    State state = State::kReceiving;
    std::string request;
    Timer timer;
    std::unique_ptr<Connection> connection;
  };

  void accept_connection(std::unique_ptr<Connection> connection);
  void handle_data(Scrape& scrape, std::span<const std::byte> bytes);
  void handle_status(const Result<proto::AdminReply>& reply);
  void fetch_volume_counters(const std::string& page_token);
  void answer_scrapes();
  static void send_response(Scrape& scrape, std::string_view status, const Buffer& body);

  Runtime runtime_;
  std::string listen_address_;
  AdminClient client_;
  bool is_status_requested_ = false;
  std::optional<proto::AdminReply> status_reply_;  // With the pages of counters so far.
  std::map<uint64_t, Scrape> scrapes_;
  uint64_t last_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace steadydisk
