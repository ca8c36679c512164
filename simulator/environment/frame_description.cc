#include "simulator/environment/frame_description.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <array>
#include <vector>

#include "checker/format_names.h"
#include "node/heartbeat.h"
#include "node/identity_poll.h"
#include "raft/messages.h"
#include "raft/window_messages.h"
#include "shard/state/entry.h"
#include "wire/frame.h"
#include "wire/operations.h"
#include "wire/subscriptions.h"
#include "worker/cache_warmer.h"
#include "worker/scrub_messages.h"
#include "worker/shard_splitter.h"
#include "worker/succession_planner.h"

namespace tandemkv::simulator {
namespace {

constexpr std::size_t max_value_characters = 24;

// Each table starts with the enumerator whose value is 1.
constexpr std::array request_names = {
    "CausalRead", "CausalWrite", "StrongRead", "StrongWrite",
    "Witness",    "Probe",       "Flush",      "Cancel",
    "Prepare",    "Commit",      "Abort",      "ConfirmRelease",
    "Discard",    "CloseClient", "Subscribe",  "DeferCancellation",
    "Fence",      "ReadTime"};
constexpr std::array reply_names = {
    "Executed",   "Fast",     "Committed",   "Cancelled",  "Forgotten",        "Expired",
    "RolledBack", "Invalid",  "NotLeader",   "Overloaded", "TimedOut",         "Interrupted",
    "Accepted",   "Rejected", "ProbeAnswer", "Damaged",    "OutdatedSettings", "Fenced"};
constexpr std::array entry_names = {"Causal",   "Strong",  "Prepare",      "Cancel",
                                    "Decision", "Discard", "ExpireRecord", "ExpireClients",
                                    "View",     "Marker"};
constexpr std::array signal_names = {"Unused", "ReportTerm", "Campaign",
                                     "Resign", "Retire",     "Erase"};

std::string get_enumerator_name(const auto& names, auto enumerator) {
  const std::size_t index = to_integer(enumerator) - 1U;
  return index < names.size() ? names.at(index) : std::to_string(to_integer(enumerator));
}

// Prints the fields of a message in the order of its visit_fields.
class FieldPrinter {
 public:
  template <typename Message>
  static std::string describe_message(std::string_view name, std::string_view encoded_message) {
    FieldPrinter printer;
    printer(decode_trusted<Message>(encoded_message));
    return fmt::format("{}{}", name, printer.text_);
  }

  void operator()(const auto&... fields) { (print_field(fields), ...); }
  void visit_added(const auto&... fields) { (*this)(fields...); }
  void visit_added_if(bool /*is_used*/, const auto&... fields) { (*this)(fields...); }
  void visit_fixed(std::uint64_t /*value*/) {}

 private:
  void print_word(std::string_view word) { text_.append(" ").append(word); }
  void print_field(RequestKind kind) { print_word(get_enumerator_name(request_names, kind)); }
  void print_field(ReplyKind kind) { print_word(get_enumerator_name(reply_names, kind)); }
  void print_field(SignalKind kind) { print_word(get_enumerator_name(signal_names, kind)); }
  void print_field(ErrorCode code) { print_word(get_error_name(code)); }
  void print_field(ShardId shard) {
    shard_ = shard;
    print_word(fmt::format("shard={}", shard));
  }
  void print_field(Term term) { print_word(fmt::format("term={}", term)); }
  void print_field(Epoch epoch) { print_word(fmt::format("epoch={}", epoch)); }
  void print_field(Trust trust) { print_word(fmt::format("trust={}", trust)); }
  void print_field(BootId id) { print_word(fmt::format("boot={:x}", to_integer(id) & 0xFFFF)); }
  void print_field(Position value) { print_word(fmt::format("({},{})", value.term, value.index)); }
  void print_field(ClientId id) { print_word(fmt::format("id={:x}", id.random_bits & 0xFFFF)); }

  void print_field(RequestId id) {
    print_field(id.client);
    text_ += fmt::format(":{}", id.sequence);
  }

  void print_field(const EntryRun& run) {
    (*this)(run.previous, run.term);
    const ShardId shard = shard_;  // A decision names another one.
    LogIndex index = run.previous.index;
    for (Decoder decoder(run.entries); !decoder.is_at_end();) {
      std::string_view encoded_entry;
      decoder(encoded_entry);
      Entry entry;
      if (!is_entry_intact(shard, {run.term, index + 1}, encoded_entry) ||
          !decode_fields(encoded_entry, entry)) {
        print_word("[bad]");
        return;
      }
      print_word(fmt::format("[{} {}", ++index, get_enumerator_name(entry_names, entry.kind)));
      if (entry.has_request()) {
        (*this)(entry.id, entry.outcome);
      } else if (entry.kind == EntryKind::View) {
        print_field(decode_trusted<View>(entry.detail).members);
      } else if (entry.kind == EntryKind::Decision) {
        print_field(decode_trusted<DecisionDetail>(entry.detail));
      }
      text_ += ']';
    }
  }

  template <typename Field>
  void print_field(const Field& field) {
    if constexpr (std::is_enum_v<Field> || std::is_integral_v<Field>) {
      print_word(std::to_string(static_cast<std::uint64_t>(field)));
    } else if constexpr (std::convertible_to<Field, std::string_view>) {
      print_word(fmt::format("<{}B>", field.size()));
    } else if constexpr (requires { field.begin(); }) {
      print_word("{");
      for (const auto& item : field) {
        print_field(item);
      }
      print_word("}");
    } else {
      Field::visit_fields(field, *this);
    }
  }

  std::string text_;
  ShardId shard_{};  // It precedes an EntryRun.
};

}  // namespace

std::string describe_frame(std::string_view payload) {
  const std::string_view body = payload.substr(1);
  const auto type = get_frame_type<MessageType>(payload);
  switch (type) {
    case MessageType::Hello:
      return FieldPrinter::describe_message<Hello>("Hello", body);
    case MessageType::ShardLookup:
      return FieldPrinter::describe_message<ShardLookup>("ShardLookup", body);
    case MessageType::ShardInfo:
      return FieldPrinter::describe_message<ShardInfo>("ShardInfo", body);
    case MessageType::ClientRequest:
      return FieldPrinter::describe_message<ClientRequest>("Request", body) +
             describe_operations(decode_trusted<ClientRequest>(body).operations);
    case MessageType::ClientReply:
      return FieldPrinter::describe_message<ClientReply>("Reply", body);
    case MessageType::CommitNotice:
      return FieldPrinter::describe_message<CommitNotice>("CommitNotice", body);
    case MessageType::Heartbeat:
      return FieldPrinter::describe_message<Heartbeat>("Heartbeat", body);
    case MessageType::Append:
      return FieldPrinter::describe_message<Append>("Append", body);
    case MessageType::AppendReply:
      return FieldPrinter::describe_message<AppendReply>("AppendReply", body);
    case MessageType::StreamReply:
      return FieldPrinter::describe_message<StreamReply>("StreamReply", body);
    case MessageType::VoteRequest:
      return FieldPrinter::describe_message<VoteRequest>("VoteRequest", body);
    case MessageType::VoteReply:
      return FieldPrinter::describe_message<VoteReply>("VoteReply", body);
    case MessageType::SnapshotChunk:
      return FieldPrinter::describe_message<SnapshotChunk>("SnapshotChunk", body);
    case MessageType::SnapshotReply:
      return FieldPrinter::describe_message<SnapshotReply>("SnapshotReply", body);
    case MessageType::ShardSignal:
      return FieldPrinter::describe_message<ShardSignal>("ShardSignal", body);
    case MessageType::ScrubRequest:
      return FieldPrinter::describe_message<ScrubRequest>("ScrubRequest", body);
    case MessageType::ScrubReply:
      return FieldPrinter::describe_message<ScrubReply>("ScrubReply", body);
    case MessageType::StaleRecord:
      return FieldPrinter::describe_message<StaleRecord>("StaleRecord", body);
    case MessageType::SettingsNotice:
      return FieldPrinter::describe_message<SettingsNotice>("SettingsNotice", body);
    case MessageType::StoredIndexes:
      return FieldPrinter::describe_message<StoredIndexes>("StoredIndexes", body);
    case MessageType::UnreachableNode:
      return FieldPrinter::describe_message<UnreachableNode>("UnreachableNode", body);
    case MessageType::Ping:
      return FieldPrinter::describe_message<Ping>("Ping", body);
    case MessageType::PingReply:
      return FieldPrinter::describe_message<PingReply>("PingReply", body);
    case MessageType::WindowProbe:
      return FieldPrinter::describe_message<WindowProbe>("WindowProbe", body);
    case MessageType::WindowReply:
      return FieldPrinter::describe_message<WindowReply>("WindowReply", body);
    case MessageType::FrameFragment:
      return FieldPrinter::describe_message<FrameFragment>("FrameFragment", body);
    case MessageType::Refusal:
      return fmt::format("Refusal {}", decode_trusted<Refusal>(body).message);
    case MessageType::IdentityLookup:
      return FieldPrinter::describe_message<IdentityLookup>("IdentityLookup", body);
    case MessageType::IdentityReply:
      return FieldPrinter::describe_message<IdentityReply>("IdentityReply", body);
    case MessageType::WalEndNotice:
      return FieldPrinter::describe_message<WalEndNotice>("WalEndNotice", body);
    case MessageType::WarmRequest:
      return FieldPrinter::describe_message<WarmRequest>("WarmRequest", body);
    case MessageType::WarmReply:
      return FieldPrinter::describe_message<WarmReply>("WarmReply", body);
    case MessageType::SplitRound:
      return FieldPrinter::describe_message<SplitRound>("SplitRound", body);
    case MessageType::MissingEntries:
      return FieldPrinter::describe_message<MissingEntries>("MissingEntries", body);
    case MessageType::ChangeNotice:
      return FieldPrinter::describe_message<ChangeNotice>("ChangeNotice", body);
    case MessageType::SuccessionNotice:
      return FieldPrinter::describe_message<SuccessionNotice>("SuccessionNotice", body);
    case MessageType::RetentionNotice:
      return FieldPrinter::describe_message<RetentionNotice>("RetentionNotice", body);
    case MessageType::ClusterDescription:
    case MessageType::StreamMove:
    case MessageType::AdminRequest:
    case MessageType::AdminReply:
      break;
  }
  return fmt::format("type={} <{}B>", type, body.size());
}

std::string describe_operations(std::string_view encoded_operations) {
  std::vector<Operation> operations;
  std::string text;
  if (decode_operations(encoded_operations, operations).is_ok()) {
    for (const Operation& operation : operations) {
      text += fmt::format(
          " {}({} {} {} {})", checker::get_name(checker::operation_names, operation.kind),
          absl::CHexEscape(std::string(operation.key)),
          absl::CHexEscape(std::string(operation.field)),
          absl::CHexEscape(std::string(operation.value.substr(0, max_value_characters))),
          operation.integer);
    }
  }
  return text;
}

std::string describe_reply(const Reply& reply) {
  std::string text =
      fmt::format("#{} {}{} {}", reply.request_number, get_error_name(reply.status.code),
                  reply.used_fast_path ? " fast" : "", reply.status.message);
  const auto append_values = [&](std::string_view value, const std::vector<std::string>& elements) {
    text += value.substr(0, max_value_characters);
    for (const std::string& element : elements) {
      text += element.substr(0, max_value_characters) + ",";
    }
  };
  for (const OperationResult& result : reply.results) {
    text += " [";
    append_values(result.value.value_or(""), result.elements);
    for (const Field& field : result.fields) {
      text += " " + field.name + "=";
      append_values(field.value, field.elements);
    }
    text += "]";
  }
  return text;
}

}  // namespace tandemkv::simulator
