#pragma once

#include <memory>

#include "repository/objects/object_store.h"
#include "repository/objects/s3_client.h"

namespace steadydisk::repository {

// Stores each object as `root`/KEY in an existing bucket. `root` is a valid key or empty.
// Locks use COMPLIANCE mode, and need a bucket with object lock. This call sends no request.
Result<std::unique_ptr<ObjectStore>> make_s3_store(const S3Config& config, const std::string& root);

}  // namespace steadydisk::repository
