#include <spdlog/spdlog.h>

#include <utility>

#include "base/version.h"
#include "csi/csi.grpc.pb.h"
#include "csi/plugin_registration.grpc.pb.h"
#include "csi/services.h"

namespace steadydisk::csi {
namespace {

namespace spec = ::csi::v1;
using grpc::ServerContext;
using grpc::Status;

constexpr char kDriverName[] = "steadydisk";

class IdentityService final : public spec::Identity::Service {
 public:
  Status GetPluginInfo(ServerContext* /*context*/, const spec::Empty* /*request*/,
                       spec::GetPluginInfoResponse* response) override {
    response->set_name(kDriverName);
    response->set_vendor_version(std::string(get_release()));
    return Status::OK;
  }

  // They describe the driver as a whole, whichever services this process runs.
  Status GetPluginCapabilities(ServerContext* /*context*/, const spec::Empty* /*request*/,
                               spec::GetPluginCapabilitiesResponse* response) override {
    response->add_capabilities()->mutable_service()->set_type(
        spec::PluginCapability::Service::CONTROLLER_SERVICE);
    response->add_capabilities()->mutable_volume_expansion()->set_type(
        spec::PluginCapability::VolumeExpansion::ONLINE);
    return Status::OK;
  }

  // A failed probe restarts the plugin, which brings back neither a manager nor a gateway.
  Status Probe(ServerContext* /*context*/, const spec::Empty* /*request*/,
               spec::ProbeResponse* response) override {
    response->mutable_ready()->set_value(true);
    return Status::OK;
  }
};

class RegistrationService final : public pluginregistration::Registration::Service {
 public:
  explicit RegistrationService(std::string socket_path) : socket_path_(std::move(socket_path)) {}

  Status GetInfo(ServerContext* /*context*/, const pluginregistration::InfoRequest* /*request*/,
                 pluginregistration::PluginInfo* response) override {
    response->set_type("CSIPlugin");
    response->set_name(kDriverName);
    response->set_endpoint(socket_path_);
    response->add_supported_versions("1.0.0");
    return Status::OK;
  }

  Status NotifyRegistrationStatus(
      ServerContext* /*context*/, const pluginregistration::RegistrationStatus* request,
      pluginregistration::RegistrationStatusResponse* /*response*/) override {
    if (request->plugin_registered()) {
      spdlog::info("kubelet has registered the plugin");
    } else {
      spdlog::error("kubelet has refused the plugin: {}", request->error());
    }
    return Status::OK;
  }

 private:
  std::string socket_path_;
};

}  // namespace

std::unique_ptr<grpc::Service> make_identity_service() {
  return std::make_unique<IdentityService>();
}

std::unique_ptr<grpc::Service> make_registration_service(const std::string& socket_path) {
  return std::make_unique<RegistrationService>(socket_path);
}

}  // namespace steadydisk::csi
