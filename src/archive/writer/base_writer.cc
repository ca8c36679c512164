#include "archive/writer/base_writer.h"

#include "common/keys.h"
#include "store/store_keys.h"

namespace tandemkv {

Status BaseWriter::add_pairs(std::string_view pairs) {
  constexpr std::size_t piece_bytes = std::size_t{8} << 20;
  ByteBuffer archived_pairs;
  std::string key;
  std::string_view record_prefix;
  bool is_internal = false;
  for (Decoder decoder(pairs); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    if (record_prefix.empty() || !pair.key.starts_with(record_prefix)) {
      record_prefix = pair.key.substr(0, get_record_prefix_size(pair.key));
      CHECK_INVARIANT(!record_prefix.empty(), "store key {} is not a cell", quote_bytes(pair.key));
      is_internal = is_internal_record(get_record_key(pair.key));
    }
    if (!is_internal) {
      key.assign(archived_generation_prefix).append(pair.key.substr(generation_prefix_bytes));
      encode_fields(archived_pairs, StorePair{key, pair.value});
    }
  }
  if (!archived_pairs.is_empty()) {
    piece_.items.push_back({key, append_block(blocks_, archived_pairs.get_view())});
  }
  // Few bytes can have many blocks.
  constexpr std::size_t max_block_count = 4096;
  return blocks_.size() >= piece_bytes || piece_.items.size() >= max_block_count ? create_piece()
                                                                                 : Status();
}

// The nonce makes the name unique, so an existing object is that of an attempt whose reply was
// lost.
Status BaseWriter::create_piece() {
  const Result<bool> is_created =
      catalog_.create_object(make_base_piece_name(id_, index_.last_keys.size()), piece_, blocks_);
  index_.last_keys.push_back(piece_.items.back().last_key);
  created_bytes_ += blocks_.size();
  piece_ = {};
  blocks_.clear();
  return is_created.get_status();
}

Status BaseWriter::finish_base(const TransactionsReply& transactions) {
  if (Status status = piece_.items.empty() ? Status() : create_piece(); !status.is_ok()) {
    return status;
  }
  index_.transactions = append_block(blocks_, encode_to_string(transactions));
  const Status status = catalog_.create_object(make_base_name(id_), index_, blocks_).get_status();
  return status.is_ok() ? catalog_.create_identity(make_base_directory(id_)).get_status() : status;
}

}  // namespace tandemkv
