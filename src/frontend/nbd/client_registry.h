#pragma once

#include <memory>
#include <string>

#include "base/client_address.h"
#include "volume/export_lease.h"

namespace steadydisk::nbd {

// One connection's entry in the ClientRegistry.
class ClientRegistration {
 public:
  virtual ~ClientRegistration() = default;

  // Answer the client only once this returns true: a successor of this process then knows the
  // client. After false, repeat the call from `on_progress`.
  virtual bool poll_client_saved(Callback<> on_progress) = 0;
  virtual void record_request(bool is_mutation) = 0;
  // The client has ended the connection itself.
  virtual void record_client_end() = 0;
};

// Recognizes clients by their address.
class ClientRegistry {
 public:
  virtual ~ClientRegistry() = default;

  // Replaces `lease.admit_client()`. It also fails if the client may be that of an earlier export
  // with the same name. The result must not outlive `lease`.
  virtual Result<std::unique_ptr<ClientRegistration>> register_client(
      ExportLease& lease, const ClientAddress& address) = 0;
  // For a connection that a predecessor has admitted.
  virtual std::unique_ptr<ClientRegistration> adopt_client(ExportLease& lease,
                                                           const ClientAddress& address) = 0;
  // Forgets the clients of the ended exports with `name`, and of a volume's snapshots.
  virtual void forget_clients(const std::string& name) = 0;
};

}  // namespace steadydisk::nbd
