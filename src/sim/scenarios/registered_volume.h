#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "sim/cluster/host.h"

namespace steadydisk::sim {

// A handle that reports to the gateway's client ledger, as an NBD session does.
class RegisteredVolume final : public Volume {
 public:
  RegisteredVolume(std::unique_ptr<Volume> volume,
                   std::unique_ptr<nbd::ClientRegistration> registration)
      : volume_(std::move(volume)), registration_(std::move(registration)) {}

  nbd::ClientRegistration& get_registration() { return *registration_; }

  WriterOrder& get_writer_order() override { return volume_->get_writer_order(); }
  uint64_t get_size() const override { return volume_->get_size(); }
  bool is_read_only() const override { return volume_->is_read_only(); }
  void subscribe_to_resize(Callback<> on_resize) override {
    volume_->subscribe_to_resize(std::move(on_resize));
  }
  std::vector<std::string> list_base_names() const override { return volume_->list_base_names(); }
  void hold_base(const std::string& base_name) override { volume_->hold_base(base_name); }
  void query_changes(const std::string& base_name, uint64_t offset, uint64_t size,
                     Callback<Result<Changes>> on_done) override {
    volume_->query_changes(base_name, offset, size, std::move(on_done));
  }
  void query_exclusive_versions(uint64_t offset, uint64_t size,
                                Callback<Result<Changes>> on_done) override {
    volume_->query_exclusive_versions(offset, size, std::move(on_done));
  }
  ExportToken get_token() const override { return volume_->get_token(); }
  bool has_ended() const override { return volume_->has_ended(); }
  void subscribe_to_end(Callback<> on_end) override {
    volume_->subscribe_to_end(std::move(on_end));
  }
  Result<> admit_client() override { return volume_->admit_client(); }
  void record_clean_end() override {
    volume_->record_clean_end();
    registration_->record_client_end();
  }

 private:
  void submit_read(uint64_t offset, uint32_t size, ReadCallback on_done,
                   const IoOptions& options) override {
    registration_->record_request(/*is_mutation=*/false);
    volume_->read(offset, size, std::move(on_done), options);
  }
  void submit_write(uint64_t offset, Buffer data, WriteCallback on_done,
                    const IoOptions& options) override {
    registration_->record_request(/*is_mutation=*/true);
    volume_->write(offset, std::move(data), std::move(on_done), options);
  }
  void submit_write_zeroes(uint64_t offset, uint64_t size, WriteCallback on_done,
                           const IoOptions& options) override {
    registration_->record_request(/*is_mutation=*/true);
    volume_->write_zeroes(offset, size, std::move(on_done), options);
  }
  void submit_allocation_query(uint64_t offset, uint64_t size, AllocationCallback on_done,
                               const IoOptions& options) override {
    registration_->record_request(/*is_mutation=*/false);
    volume_->query_allocation(offset, size, std::move(on_done), options);
  }

  std::unique_ptr<Volume> volume_;
  std::unique_ptr<nbd::ClientRegistration> registration_;
};

// On success, `handle` becomes a RegisteredVolume.
inline Result<> register_client(GatewayHost& gateway, std::unique_ptr<Volume>& handle,
                                const ClientAddress& address) {
  return gateway.get_client_registry()
      ->register_client(*handle, address)
      .map([&](std::unique_ptr<nbd::ClientRegistration> registration) {
        handle->record_client_process(address);
        handle = std::make_unique<RegisteredVolume>(std::move(handle), std::move(registration));
      });
}

// Registers a client that loses its connection at once.
inline Result<> register_lost_client(GatewayHost& gateway, const std::string& name,
                                     const ClientAddress& address) {
  return gateway.get_gateway()->open_volume(name).and_then(
      [&](std::unique_ptr<Volume> handle) { return register_client(gateway, handle, address); });
}

inline bool poll_client_saved(Volume& handle, Callback<> on_progress) {
  return dynamic_cast<RegisteredVolume&>(handle).get_registration().poll_client_saved(
      std::move(on_progress));
}

}  // namespace steadydisk::sim
