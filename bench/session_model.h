#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "bench/field_checker.h"
#include "bench/ledger.h"
#include "bench/record_auditor.h"
#include "bench/request_builder.h"
#include "tandemkv/reply.h"

namespace tandemkv::bench {

// What one thread's sessions have been told. It checks each reply against that, and enters the
// effects of surviving writes in the ledger.
class SessionModel {
 public:
  SessionModel(const Workload& workload, const KeySpace& key_space, std::size_t session_count,
               Random& random, Ledger& ledger, Violations& violations);

  std::uint32_t& get_last_version(std::size_t session_index) {
    return sessions_[session_index].last_version;
  }
  void prefetch_session(std::size_t session_index) const {
    __builtin_prefetch(&sessions_[session_index]);
    __builtin_prefetch(owned_versions_.data() + session_index * workload_.owned_field_count);
  }
  // Call it at the submission, so that the reply finds the effects in the cache.
  void prefetch_effects(std::size_t session_index) const {
    const std::vector<UnconfirmedEffect>& effects = sessions_[session_index].unconfirmed_effects;
    __builtin_prefetch(effects.data() + effects.size(), 1);
  }
  // May set bound.item_field for the action's next step.
  void handle_reply(BoundStep& bound, const Reply& reply);
  // Takes the fields that a login has read as the account's initial state. Returns its
  // player_index.
  std::uint32_t add_account(std::size_t session_index, const RecordReference& account,
                            const std::vector<Field>& fields);
  void handle_resolution(std::size_t session_index, const Reply& reply);
  void handle_lost_writes(std::size_t session_index, const std::vector<RequestNumber>& numbers);
  // Call when a flush of the session succeeds.
  void confirm_writes(std::size_t session_index) {
    sessions_[session_index].unconfirmed_effects.clear();
  }

  // False while a write of the session can still be lost or resolved.
  [[nodiscard]] bool is_settled(std::size_t session_index) const;
  // Marks every such write as uncertain. Returns how many requests have an unknown outcome.
  std::uint64_t abandon_unsettled_writes();

 private:
  static constexpr std::int32_t no_owned_index = -1;
  static constexpr std::uint32_t unknown_version = UINT32_MAX;

  // An effect of an acknowledged causal write, kept so that a loss can undo it.
  struct UnconfirmedEffect {
    std::uint64_t cell_hash = 0;
    std::int64_t amount = 0;
    std::uint32_t request_number = 0;
    std::int32_t owned_index = no_owned_index;  // In owned_versions_.

    [[nodiscard]] LedgerEntry get_entry() const {
      return {owned_index == no_owned_index ? Account::Counters : Account::OwnValues, cell_hash,
              amount};
    }
  };
  struct SessionState {
    // All on last_write_shard: a write to another shard confirms them (R4).
    std::vector<UnconfirmedEffect> unconfirmed_effects;
    std::uint32_t last_write_shard = 0;
    std::uint32_t last_version = 0;
    std::uint32_t unresolved_count = 0;
  };
  using EffectVisitor = absl::FunctionRef<void(const LedgerEntry&, std::int32_t owned_index)>;

  void handle_outcome(BoundStep& bound, const Reply& reply, bool is_committed);
  void check_result(BoundStep& bound, std::size_t index, const OperationResult& result);
  void check_field(const BoundStep& bound, const RecordReference& record, const FieldSpec& field,
                   const std::optional<std::string>& value,
                   const std::vector<std::string>& elements);
  void check_record(const BoundStep& bound, const RecordReference& record,
                    const std::vector<Field>& fields);
  void visit_effects(const BoundStep& bound, std::size_t index, EffectVisitor visit);
  void record_bid(const BoundStep& bound, std::size_t index, ErrorCode outcome);
  void mark_uncertain(const BoundStep& bound);
  [[nodiscard]] std::int32_t get_owned_index(const BoundStep& bound, const FieldSpec& field) const {
    return static_cast<std::int32_t>(bound.player_index * workload_.owned_field_count +
                                     field.owned_index.value());
  }

  const Workload& workload_;
  const KeySpace& key_space_;
  Random& random_;
  Ledger& ledger_;
  Violations& violations_;
  FieldChecker checker_;
  RecordAuditor login_auditor_;
  std::vector<SessionState> sessions_;
  std::vector<std::uint32_t> owned_versions_;  // By player_index, then by field.
  std::map<std::pair<std::size_t, RequestNumber>, BoundStep> unresolved_steps_;
  std::uint64_t unknown_outcome_count_ = 0;
  std::string key_;
};

}  // namespace tandemkv::bench
