#ifdef TANDEMKV_USES_MIMALLOC

#include <mimalloc.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <new>

#include "common/prefetch.h"
#include "common/size_classes.h"

namespace {

using tandemkv::get_size_class;

// Freeing an old block to mimalloc, and taking one from it, each miss the CPU cache on the block
// and on the header of its page. So the main thread, which runs a node's loop, keeps a stack of
// freed blocks per size class (journal/network/lean-leader.md). They hold less than 1 MiB.
constexpr std::size_t max_stacked_block_bytes = 4096;
constexpr std::size_t stack_count = get_size_class(max_stacked_block_bytes).index + 1;
constexpr std::size_t stack_capacity = 32;

thread_local bool is_main_thread = false;
std::array<std::uint8_t, stack_count> stack_sizes;
std::array<std::array<void*, stack_capacity>, stack_count> stacks;

[[gnu::constructor]] void mark_main_thread() { is_main_thread = true; }

// Any block that may reach a stack has the whole size of its class.
std::size_t round_size(std::size_t size) {
  return size <= max_stacked_block_bytes ? get_size_class(size).byte_count : size;
}

void* allocate_block(std::size_t size) {
  if (const std::size_t index = get_size_class(size).index;
      is_main_thread && index < stack_count && stack_sizes[index] > 0) {
    return stacks[index][--stack_sizes[index]];
  }
  // A free block starts with the address of the next one, which was freed long ago. This starts
  // that miss one allocation early. Any other contents of the block would only waste the prefetch.
  void* const block = mi_new(round_size(size));
  const void* next_block = nullptr;
  std::memcpy(&next_block, block, sizeof next_block);
  tandemkv::prefetch_line(next_block);
  return block;
}

void free_block(void* block, std::size_t size) {
  if (const std::size_t index = get_size_class(size).index; is_main_thread && index < stack_count &&
                                                            stack_sizes[index] < stack_capacity &&
                                                            block != nullptr) {
    stacks[index][stack_sizes[index]++] = block;
  } else {
    mi_free(block);
  }
}

}  // namespace

// Every form is replaced, since a preloaded library would supply the others from another allocator.
void* operator new(std::size_t size) { return allocate_block(size); }
void* operator new[](std::size_t size) { return allocate_block(size); }
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return mi_new_nothrow(round_size(size));
}
void* operator new[](std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return mi_new_nothrow(round_size(size));
}
void* operator new(std::size_t size, std::align_val_t alignment) {
  return mi_new_aligned(size, static_cast<std::size_t>(alignment));
}
void* operator new(std::size_t size, std::align_val_t alignment,
                   const std::nothrow_t& /*tag*/) noexcept {
  return mi_new_aligned_nothrow(size, static_cast<std::size_t>(alignment));
}
void* operator new[](std::size_t size, std::align_val_t alignment) {
  return mi_new_aligned(size, static_cast<std::size_t>(alignment));
}
void* operator new[](std::size_t size, std::align_val_t alignment,
                     const std::nothrow_t& /*tag*/) noexcept {
  return mi_new_aligned_nothrow(size, static_cast<std::size_t>(alignment));
}
void operator delete(void* block) noexcept { mi_free(block); }
void operator delete[](void* block) noexcept { mi_free(block); }
void operator delete(void* block, std::size_t size) noexcept { free_block(block, size); }
void operator delete[](void* block, std::size_t /*size*/) noexcept { mi_free(block); }
void operator delete(void* block, const std::nothrow_t& /*tag*/) noexcept { mi_free(block); }
void operator delete[](void* block, const std::nothrow_t& /*tag*/) noexcept { mi_free(block); }
void operator delete(void* block, std::align_val_t /*alignment*/) noexcept { mi_free(block); }
void operator delete[](void* block, std::align_val_t /*alignment*/) noexcept { mi_free(block); }
void operator delete(void* block, std::size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  mi_free(block);
}
void operator delete[](void* block, std::size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  mi_free(block);
}
void operator delete(void* block, std::align_val_t /*alignment*/,
                     const std::nothrow_t& /*tag*/) noexcept {
  mi_free(block);
}
void operator delete[](void* block, std::align_val_t /*alignment*/,
                       const std::nothrow_t& /*tag*/) noexcept {
  mi_free(block);
}

#endif
