#pragma once

#include <grpcpp/impl/service_type.h>

#include <memory>
#include <string>

// The gRPC services of the driver. Each referent outlives its service.
namespace steadydisk::csi {

struct ClusterConnection;
class NbdDevices;

std::unique_ptr<grpc::Service> make_identity_service();
// Tells kubelet to call the plugin at `socket_path`, so that a node needs no registrar.
std::unique_ptr<grpc::Service> make_registration_service(const std::string& socket_path);
// `tenant` owns the new volumes. It may be empty.
std::unique_ptr<grpc::Service> make_controller_service(ClusterConnection& connection,
                                                       const std::string& tenant);
std::unique_ptr<grpc::Service> make_node_service(const NbdDevices& devices,
                                                 const std::string& gateway_name);

}  // namespace steadydisk::csi
