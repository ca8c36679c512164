#include "raft/view.h"

#include "common/check.h"
#include "raft/entry_checksum.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

std::string_view get_encoded_view(std::string_view entry) {
  std::string_view encoded_view;
  Decoder(get_entry_body(entry))(encoded_view);
  return encoded_view;
}

}  // namespace

std::string encode_view_entry(const View& view) {
  // The empty string gives the entry the layout of a shard's other entries.
  return encode_to_string(view_entry_kind, encode_to_string(view), std::string_view());
}

View decode_view_entry(std::string_view entry) {
  return decode_trusted<View>(get_encoded_view(entry));
}

std::optional<View> verify_view_entry(ShardId shard, std::string_view entry) {
  View view;
  return decode_fields(get_encoded_view(entry), view) &&
                 is_entry_intact(shard, view.position, entry)
             ? std::optional(std::move(view))
             : std::nullopt;
}

}  // namespace tandemkv
