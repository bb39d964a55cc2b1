#pragma once

#include <span>

#include "base/buffer.h"
#include "sim/history/history.h"

// Every written sector names its write and its address, and the rest follows from those two.
namespace steadydisk::sim {

struct SectorLabel {
  WriteId value = kCorruptValue;
  SectorAddress sector = 0;
};

Buffer encode_sectors(WriteId id, Interval sectors);
// Reads the start of one sector. The value is kCorruptValue if no label is there.
SectorLabel decode_label(std::span<const std::byte> bytes);
// Makes decode_label() recognize the labels of `plaintext` in `ciphertext`, from now on.
void register_ciphertext(const Buffer& ciphertext, const Buffer& plaintext);
// Call before each seed, because one process runs many.
void clear_ciphertext_labels();
// The value of each sector in the concatenation of `buffers`, after checking all its bytes.
std::vector<WriteId> decode_sectors(const std::vector<Buffer>& buffers, SectorAddress first_sector);

}  // namespace steadydisk::sim
