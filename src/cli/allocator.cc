#ifdef TANDEMKV_USES_MIMALLOC

#include <mimalloc.h>

#include <cstring>

#include "common/prefetch.h"

namespace {

// A free block starts with the address of the next one, which was freed long ago and is therefore
// not in the CPU cache. This starts that miss one allocation early (journal/lean-leader.md). Any
// other contents of the block would only waste the prefetch.
void* allocate_block(std::size_t size) {
  void* const block = mi_new(size);
  const void* next_block = nullptr;
  std::memcpy(&next_block, block, sizeof next_block);
  tandemkv::prefetch_line(next_block);
  return block;
}

}  // namespace

// NOLINTBEGIN(misc-new-delete-overloads): mimalloc's own operator delete frees these blocks.
void* operator new(std::size_t size) { return allocate_block(size); }
void* operator new[](std::size_t size) { return allocate_block(size); }
// NOLINTEND(misc-new-delete-overloads)

#endif
