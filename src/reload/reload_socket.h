#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "reload/predecessor.h"

// The socket in a gateway's data directory, through which a successor reaches it.
namespace steadydisk::reload {

// The caller holds the directory's lock.
Result<FileDescriptor> listen_for_successors(const std::filesystem::path& data_directory);
Result<FileDescriptor> connect_to_predecessor(const std::filesystem::path& data_directory);

// Runs a Predecessor for each successor, one at a time, and stops the loop once one has taken over.
class SuccessorAcceptor {
 public:
  struct Handlers {
    std::function<Participants()> get_participants;
    // As in Predecessor.
    std::function<void(Offer&, DescriptorList&)> fill_offer;
    std::function<bool()> is_saving;
    std::function<void(uint32_t successor_process_id)> on_transferred;
    // A reload has failed after fill_offer. Its successor has exited, or has received no offer.
    std::function<void()> on_offer_failed;
  };

  SuccessorAcceptor(UringEventLoop& loop, std::filesystem::path data_directory,
                    FileDescriptor listener, Handlers handlers);
  // Removes the socket's file, unless a successor may have the socket.
  ~SuccessorAcceptor();

 private:
  void accept_successors();
  void log_failure_after_save(Instant deadline);
  void log_pending_failure();

  UringEventLoop& loop_;
  std::filesystem::path data_directory_;
  SharedDescriptor listener_;
  Handlers handlers_;
  std::optional<Predecessor> predecessor_;
  bool has_filled_offer_ = false;
  std::optional<Error> pending_failure_;  // Not logged yet.
  DescriptorWatch watch_{loop_, listener_, [this] { accept_successors(); }};
  Timer cleanup_timer_{loop_};
  Timer failure_log_timer_{loop_};
};

}  // namespace steadydisk::reload
