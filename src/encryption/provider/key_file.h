#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "encryption/provider/key_wrapper.h"

// A key file has one wrapping key, as 64 hexadecimal digits, and never changes. Its name is
// NUMBER-ID.key, so a copy from another directory can add keys, but cannot replace one.
// Managers only read key files. Each key originates in the directories from which hosts are
// installed, so replacing hosts cannot lose one (journal/bug-rotated-keys-lost.md).
namespace steadydisk {

using KeyDirectories = std::vector<std::filesystem::path>;

// Creates the directories, all with the same first key file. Fails if one has any file. Blocks.
Result<> create_key_directories(const KeyDirectories& directories);

// Returns the id of a key newer than `current_id`, once each directory durably has the keys of all.
// Creates that key unless the newest was created to replace `current_id`, so a repetition returns
// the same id. Fails if no directory has `current_id`. Blocks.
Result<std::string> add_key_file(const KeyDirectories& directories, std::string_view current_id);

inline bool is_key_file_id(std::string_view id) { return id.starts_with("file:"); }

// `description` is a result of KeyWrapper::describe_keys(), or its error message.
bool has_key_file(std::string_view description, std::string_view id);

// Wraps with AES-256 as in RFC 3394. Each call reads the files, so a new one needs no restart.
std::unique_ptr<KeyWrapper> make_key_file_wrapper(std::filesystem::path directory);

}  // namespace steadydisk
