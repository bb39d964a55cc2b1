#include "bench/emulation/delay_proxy.h"

#include <future>
#include <list>
#include <vector>

#include "base/callback.h"
#include "uring/process_runtime.h"

namespace steadydisk::bench {
namespace {

struct Tunnel {
  std::unique_ptr<Connection> client;
  std::unique_ptr<Connection> server;
  Lifetime lifetime;
};

void start_tunnel(EventLoop& loop, Duration delay, std::list<Tunnel>& tunnels,
                  std::unique_ptr<Connection> client, std::unique_ptr<Connection> server) {
  const auto tunnel = tunnels.emplace(tunnels.end());
  tunnel->client = std::move(client);
  tunnel->server = std::move(server);
  const auto delay_bytes = [&loop, delay, tunnel](std::span<const std::byte> bytes) {
    loop.start_timer(
        loop.get_time() + delay,
        tunnel->lifetime.bind([tunnel, copy = std::vector(bytes.begin(), bytes.end())] {
          tunnel->server->send(copy);
        }));
  };
  const auto close_tunnel = [&tunnels, tunnel](const Error&) { tunnels.erase(tunnel); };
  tunnel->client->start({.on_data = delay_bytes, .on_close = close_tunnel});
  tunnel->server->start(
      {.on_data = [tunnel](std::span<const std::byte> bytes) { tunnel->client->send(bytes); },
       .on_close = close_tunnel});
}

}  // namespace

Result<std::unique_ptr<DelayProxy>> DelayProxy::start_proxy(
    Duration delay, std::function<std::string()> get_target_address) {
  auto proxy = std::make_unique<DelayProxy>();
  std::promise<Result<>> promise;
  std::future<Result<>> result = promise.get_future();
  proxy->thread_ = std::jthread([&self = *proxy, delay, started = std::move(promise),
                                 get_target_address = std::move(get_target_address)]() mutable {
    const auto loop = UringEventLoop::create({.max_poll_duration = 0s});
    if (!loop) {
      started.set_value(tl::unexpected(loop.error()));
      return;
    }
    ProcessRuntime process(**loop);
    Network& network = process.get_runtime().network;
    std::list<Tunnel> tunnels;
    const auto listener = network.listen("127.0.0.1:0", [&](std::unique_ptr<Connection> client) {
      start_tunnel(**loop, delay, tunnels, std::move(client),
                   network.connect(get_target_address()));
    });
    if (!listener) {
      started.set_value(tl::unexpected(listener.error()));
      return;
    }
    self.address_ = (*listener)->get_address();
    self.loop_ = loop->get();
    started.set_value({});
    (*loop)->run();
  });
  return result.get().map([&] { return std::move(proxy); });
}

DelayProxy::~DelayProxy() {
  if (loop_ != nullptr) {
    loop_->post([this] { loop_->stop(); });
  }
}

}  // namespace steadydisk::bench
