#include "archive/reader/base_reader.h"

namespace tandemkv {

Result<TransactionsReply> read_base_transactions(ArchiveCatalog& catalog, BaseId id) {
  const auto base = catalog.read_object<BaseIndex>(make_base_name(id));
  if (!base.is_ok()) {
    return base.get_status();
  }
  const ObjectBlock& block = base->index.transactions;
  const Result<BlockRange> range =
      base->blocks.read_blocks(catalog.get_store(), block.offset, block.get_end());
  const Result<std::string> bytes = range.is_ok() ? range->decode_block(block) : range.get_status();
  if (!bytes.is_ok()) {
    return bytes.get_status();
  }
  TransactionsReply reply;
  return decode_fields(*bytes, reply)
             ? Result(std::move(reply))
             : make_damage_error(base->blocks.name, "its transactions are malformed");
}

Result<std::string> BaseReader::operator()() {
  Status status = std::exchange(has_index_, true) ? Status() : read_base_index();
  while (status.is_ok() && remaining_blocks_.empty()) {
    if (next_piece_ == end_piece_) {
      return std::string();
    }
    status = read_next_piece();
  }
  if (!status.is_ok()) {
    return status;
  }
  const ObjectBlock block = remaining_blocks_.back();
  remaining_blocks_.pop_back();
  return piece_bytes_.decode_block(block);
}

Status BaseReader::read_base_index() {
  const auto base = catalog_.read_object<BaseIndex>(make_base_name(id_));
  if (base.is_ok()) {
    const std::vector<std::string>& last_keys = base->index.last_keys;
    const std::span<const std::string> pieces =
        select_key_range(last_keys, range_, std::identity());
    next_piece_ = pieces.data() - last_keys.data();
    end_piece_ = next_piece_ + pieces.size();
  }
  return base.get_status();
}

Status BaseReader::read_next_piece() {
  const auto piece = catalog_.read_object<BasePieceIndex>(make_base_piece_name(id_, next_piece_++));
  if (!piece.is_ok()) {
    return piece.get_status();
  }
  const std::span<const PairBlock> blocks =
      select_key_range(piece->index.items, range_, &PairBlock::last_key);
  if (blocks.empty()) {
    return make_damage_error(piece->blocks.name, "its keys are not those of its base's index");
  }
  Result<BlockRange> bytes = piece->blocks.read_blocks(
      catalog_.get_store(), blocks.front().pairs.offset, blocks.back().pairs.get_end());
  if (!bytes.is_ok()) {
    return bytes.get_status();
  }
  piece_bytes_ = std::move(*bytes);
  for (auto block = blocks.rbegin(); block != blocks.rend(); ++block) {
    remaining_blocks_.push_back(block->pairs);
  }
  return {};
}

}  // namespace tandemkv
