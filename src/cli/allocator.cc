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

void* operator new(std::size_t size) { return allocate_block(size); }
void* operator new[](std::size_t size) { return allocate_block(size); }
// A preloaded library may supply another allocator's operator delete, which cannot free these
// blocks.
void operator delete(void* block) noexcept { mi_free(block); }
void operator delete[](void* block) noexcept { mi_free(block); }
void operator delete(void* block, std::size_t /*size*/) noexcept { mi_free(block); }
void operator delete[](void* block, std::size_t /*size*/) noexcept { mi_free(block); }

#endif
