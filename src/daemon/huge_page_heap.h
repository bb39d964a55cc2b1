#pragma once

#include <cstddef>

namespace steadydisk {

// Puts the first megabytes of the heap on huge pages. A request touches about a hundred small
// objects, and a TLB miss in a virtual machine costs more than the cache miss.
//
// Call it before serving: obtaining a huge page can take milliseconds, so the heap's later growth
// uses small pages. It does nothing without tcmalloc. See journal/request-cost.md.
void prepare_huge_page_heap();

bool has_tcmalloc();
// The resident pages that the heap holds for later allocations. Zero without tcmalloc.
size_t get_free_heap_bytes();

}  // namespace steadydisk
