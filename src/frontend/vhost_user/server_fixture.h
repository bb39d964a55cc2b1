#pragma once

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <sys/eventfd.h>

#include <sstream>

#include "base/vhost_user_path.h"
#include "frontend/vhost_user/client.h"
#include "frontend/vhost_user/fake_export.h"
#include "frontend/vhost_user/server.h"

namespace steadydisk::vhost_user {

// A server of the volume "disk", and a client with two started queues, on one thread.
class ServerFixture : public testing::Test {
 protected:
  static constexpr size_t kBlockBytes = 4096;
  static constexpr size_t kDataBytes = 4 << 20;

  ServerFixture() {
    spdlog::default_logger()->sinks().push_back(
        std::make_shared<spdlog::sinks::ostream_sink_mt>(log));
    STEADYDISK_CHECK(mkdtemp(socket_directory.data()) != nullptr);
    volume.bytes.resize(kDataBytes);
    restart_server();
    // Makes this process the owner, so that no later start waits for a save.
    client = make_client();
    STEADYDISK_CHECK(client->connect_socket(get_path(get_token_name())) && client->read_config());
    client = start_client();
  }
  ~ServerFixture() override {
    server.reset();
    std::filesystem::remove_all(socket_directory);
    spdlog::default_logger()->sinks().pop_back();
  }

  std::string get_token_name() const { return append_export_token("disk", volume.token); }
  std::string get_path(std::string_view name = "disk") const {
    return make_vhost_user_path(socket_directory, name);
  }

  // Enough iterations for every effect of what the client has done so far.
  void run_loop() {
    for (int count = 0; count < 50; ++count) {
      loop->stop();
      loop->run();
    }
  }
  void run_until(absl::FunctionRef<bool()> is_done) {
    const Instant deadline = loop->get_time() + 30s;
    while (!is_done()) {
      STEADYDISK_CHECK(loop->get_time() < deadline);
      run_loop();
    }
  }
  void set_attached(bool is_attached) {
    const auto reference = std::make_shared<int>();
    volume.on_attachment_change({get_token_name(), is_attached, reference});
    run_until([&] { return reference.use_count() == 1; });
  }
  // A server leaves shared memory as it is when it is destroyed, as a killed one does.
  void restart_server(const QueueScheduler::Limits& limits = {}) {
    server.emplace(*loop, volume, socket_directory, limits);
    set_attached(true);
  }
  void reattach_volume() {
    set_attached(false);
    ++volume.token;
    volume.complete_requests(make_error(ErrorCode::kFenced, "the volume was detached"));
    set_attached(true);
  }

  std::unique_ptr<Client> make_client(Client::Options options = {.data_bytes = kDataBytes}) {
    options.queue_count = 2;
    options.queue_size = 16;
    options.run_back_end = [this] {
      run_loop();
      if (on_client_wait) {
        on_client_wait();
      }
    };
    return Client::create_client(std::move(options)).value();
  }
  std::unique_ptr<Client> start_client(uint64_t features = kDeviceFeatures) {
    auto started = make_client({.data_bytes = kDataBytes, .features = features});
    connect_client(*started);
    return started;
  }
  void connect_client(Client& target) {
    ASSERT_TRUE(target.connect_socket(get_path()));
    ASSERT_TRUE(target.start_queues());
  }

  std::span<std::byte> get_buffer(size_t slot) {
    return client->get_memory().bytes.subspan(slot * kBlockBytes, kBlockBytes);
  }
  // Slot N uses block N of both the volume and guest memory.
  std::span<RingDescriptor> add_request(uint32_t type, uint16_t slot, size_t queue_index = 0) {
    return client->get_queue(queue_index)
        .add_request({slot,
                      type,
                      slot * kBlockBytes,
                      {slot * kBlockBytes, type == VIRTIO_BLK_T_FLUSH ? 0 : kBlockBytes}});
  }
  void publish_requests(size_t queue_index = 0) {
    client->get_queue(queue_index).publish_requests();
    run_loop();
  }
  void submit_requests(uint32_t type, std::initializer_list<uint16_t> slots,
                       size_t queue_index = 0) {
    for (const uint16_t slot : slots) {
      add_request(type, slot, queue_index);
    }
    publish_requests(queue_index);
  }
  void complete_request(size_t index, Result<> result = {}) {
    volume.complete_request(index, std::move(result));
    run_loop();
  }
  DriverQueue::Completion execute_request(const DriverQueue::Request& request) {
    client->get_queue().add_request(request);
    publish_requests();
    volume.complete_requests();
    run_loop();
    return client->get_queue().take_completion().value();
  }

  std::vector<uint64_t> list_pending_slots() const {
    std::vector<uint64_t> slots;
    slots.reserve(volume.requests.size());
    for (const auto& request : volume.requests) {
      slots.push_back(request.offset / kBlockBytes);
    }
    return slots;
  }
  std::vector<uint16_t> take_completed_slots(size_t queue_index = 0) {
    std::vector<uint16_t> slots;
    while (const auto completion = client->get_queue(queue_index).take_completion()) {
      EXPECT_EQ(completion->status, VIRTIO_BLK_S_OK);
      slots.push_back(completion->slot);
    }
    return slots;
  }
  bool take_interrupt() {
    eventfd_t value = 0;
    return eventfd_read(client->get_queue().get_call_descriptor().get(), &value) == 0;
  }
  std::byte* get_pointer(uint64_t address) { return &client->get_memory().bytes[address]; }
  const RingAddresses& get_addresses() { return client->get_queue().get_addresses(); }

  std::ostringstream log;
  std::string socket_directory = "/tmp/steadydisk-vhost-XXXXXX";
  std::unique_ptr<UringEventLoop> loop = UringEventLoop::create().value();
  FakeDirectory volume;
  std::optional<Server> server;
  std::function<void()> on_client_wait;
  std::unique_ptr<Client> client;
};

}  // namespace steadydisk::vhost_user
