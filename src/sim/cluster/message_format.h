#pragma once

#include <string>

#include "wire/message.h"

namespace steadydisk::sim {

// The message's type and its fields in declaration order, for replay logs.
std::string format_message(const Message& message);

}  // namespace steadydisk::sim
