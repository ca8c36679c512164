#pragma once

#include <boost/container/deque.hpp>

namespace tandemkv {

// A deque for per-shard state. Unlike std::deque it allocates nothing until it is used, and then
// blocks of about 128 bytes instead of 512.
template <typename Item>
using CompactDeque =
    boost::container::deque<Item, void,
                            boost::container::deque_options_t<boost::container::block_bytes<128>>>;

}  // namespace tandemkv
