#pragma once

#include <filesystem>
#include <memory>

#include "repository/objects/object_store.h"

namespace steadydisk::repository {

// Stores each object as the file `root`/KEY, without versions or object lock. It never creates
// `root`, whose absence may mean that a file system is not mounted. Every call fails with
// kUnavailable while `root` is another directory than at the first call.
std::unique_ptr<ObjectStore> make_directory_store(std::filesystem::path root);

}  // namespace steadydisk::repository
