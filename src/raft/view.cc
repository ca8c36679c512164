#include "raft/view.h"

#include "common/check.h"
#include "wire/codec.h"

namespace tandemkv {

std::string encode_view_entry(const View& view) {
  // The empty string gives the entry the layout of a shard's other entries.
  return encode_to_string(view_entry_kind, encode_to_string(view), std::string_view());
}

View decode_view_entry(std::string_view entry) {
  std::string_view encoded_view;
  Decoder(entry.substr(1))(encoded_view);
  return decode_trusted<View>(encoded_view);
}

}  // namespace tandemkv
