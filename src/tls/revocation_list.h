#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/result.h"

namespace steadydisk::tls {

// Parses the contents of kRevocationFile in `directory`, and returns the serial numbers as
// PeerIdentity spells them. Fails with the line number unless every line is empty, a comment, or
// starts with one serial number.
Result<std::set<std::string>> parse_revocations(const std::string& text,
                                                const std::filesystem::path& directory);

}  // namespace steadydisk::tls
