#pragma once

#include <string_view>

#include "shard/state/entry.h"

namespace tandemkv {

// Reads the effects of the entries of an EntryRun in order.
class EffectReader {
 public:
  explicit EffectReader(std::string_view entries = {}) : entries_(entries) { skip_to_effect(); }

  [[nodiscard]] bool is_at_end() const { return effects_.is_at_end(); }
  // Returns the next effect with its key filled in. Precondition: !is_at_end().
  Effect read_effect() {
    Effect effect;
    effects_(effect);
    key_ = effect.key = effect.key.empty() ? key_ : effect.key;
    CHECK_INVARIANT(effects_.is_ok() && !key_.empty(),
                    "an effect is malformed, {} bytes before the end of its run",
                    entries_.get_remainder().size());
    skip_to_effect();
    return effect;
  }

 private:
  void skip_to_effect() {
    while (effects_.is_at_end() && !entries_.is_at_end()) {
      std::string_view entry;
      entries_(entry);
      effects_ = Decoder(decode_trusted<Entry>(entry).effects);
    }
  }

  Decoder entries_;
  Decoder effects_{std::string_view()};
  std::string_view key_;
};

}  // namespace tandemkv
