#include "daemon/huge_page_heap.h"

#include <gperftools/malloc_extension.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <new>

namespace steadydisk {

void prepare_huge_page_heap() {
#ifdef USE_TCMALLOC
  constexpr size_t kHugePageBytes = size_t{2} << 20;
  // About the connections, groups and buffers of a node with 750 members.
  constexpr size_t kHeapBytes = 8 * kHugePageBytes;
  constexpr std::align_val_t kAlignment{kHugePageBytes};
  // Returning a free span to the kernel would split its huge page.
  MallocExtension::instance()->SetMemoryReleaseRate(0);
  auto* memory = static_cast<char*>(operator new(kHeapBytes, kAlignment));
  for (size_t offset = 0; offset < kHeapBytes; offset += kHugePageBytes) {
    memory[offset] = 1;  // MADV_COLLAPSE needs one present page.
  }
  madvise(memory, kHeapBytes, MADV_COLLAPSE);
  operator delete(memory, kAlignment);
#endif
}

bool has_tcmalloc() {
#ifdef USE_TCMALLOC
  return true;
#else
  return false;
#endif
}

size_t get_free_heap_bytes() {
  size_t free_bytes = 0;
#ifdef USE_TCMALLOC
  MallocExtension::instance()->GetNumericProperty("tcmalloc.pageheap_free_bytes", &free_bytes);
#endif
  return free_bytes;
}

}  // namespace steadydisk
