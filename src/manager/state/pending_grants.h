#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace steadydisk {

// An attach or migration that has been accepted, and that the volume's record does not show yet.
struct PendingGrant {
  enum Kind : uint8_t { kAttach, kMigration };

  Kind kind = kAttach;
  std::string gateway_name;
  bool is_cancelled = false;

  Result<> check_not_cancelled(const std::string& volume_name) const {
    if (is_cancelled) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "another request has cancelled the {} of volume '{}' to gateway '{}'",
                        kind == kAttach ? "attach" : "migration", volume_name, gateway_name);
    }
    return {};
  }
};

// Those of one volume. A later detach, abort or fence cancels them, or they would undo it.
class PendingGrants {
 public:
  // The grant is pending until the caller releases the result.
  std::shared_ptr<const PendingGrant> add_grant(PendingGrant grant) {
    std::erase_if(grants_, [](const auto& other) { return other.expired(); });
    const auto added = std::make_shared<PendingGrant>(std::move(grant));
    grants_.push_back(added);
    return added;
  }

  bool has_grant(PendingGrant::Kind kind) const {
    return std::ranges::any_of(grants_, [&](const auto& reference) {
      const std::shared_ptr<PendingGrant> grant = reference.lock();
      return grant && grant->kind == kind;
    });
  }

  // `selected` is a kind, or the name of a gateway.
  template <typename Value>
  void cancel_grants(Value PendingGrant::*field, const Value& selected) {
    for (const std::weak_ptr<PendingGrant>& reference : grants_) {
      if (const auto grant = reference.lock(); grant && (*grant).*field == selected) {
        grant->is_cancelled = true;
      }
    }
  }

 private:
  std::vector<std::weak_ptr<PendingGrant>> grants_;
};

}  // namespace steadydisk
