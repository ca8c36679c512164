// Publish and subscribe.

#include <absl/strings/ascii.h>

#include "gateway/channel_hub.h"
#include "gateway/command_table.h"
#include "gateway/glob_pattern.h"
#include "gateway/record_layout.h"
#include "wire/codec.h"

namespace tandemkv::gateway {
namespace {

// What the connection, the hub and the directory keep for one subscription.
std::size_t get_topic_bytes(const std::string& topic) {
  const bool is_pattern = topic.starts_with(static_cast<char>(TopicKind::Pattern));
  return 576 + 5 * topic.size() + (is_pattern ? ChannelHub::feed_count * sizeof(LogIndex) : 0);
}

std::string parse_topic(Command& command, TopicKind kind, std::string_view name) {
  if (name.size() >= max_field_bytes) {
    command.set_error(fmt::format("ERR the channel or pattern has {} bytes; the limit is {}",
                                  name.size(), max_field_bytes - 1));
  }
  return make_topic(kind, name);
}

Words parse_topics(Command& command, TopicKind kind) {
  Words topics;
  for (const std::string_view name : command.arguments.subspan(1)) {
    topics.push_back(parse_topic(command, kind, name));
  }
  return topics;
}

void write_confirmation(Command& command, const std::string* topic, std::size_t topic_count) {
  RespWriter writer = command.get_writer();
  writer.write_push_header(3);
  writer.write_bulk(absl::AsciiStrToLower(std::string(command.arguments[0])));
  topic != nullptr ? writer.write_bulk(topic->substr(1)) : writer.write_null();
  writer.write_integer(static_cast<std::int64_t>(topic_count));
}

auto& get_subscriptions(Command& command, TopicKind kind) {
  return kind == TopicKind::ShardChannel ? command.state.shard_topics : command.state.topics;
}

Task<> update_hub(ProcedureContext& context, const Words& topics, RespWriter& writer,
                  bool is_subscription, std::string confirmations) {
  ChannelHub& hub = context.environment.channels;
  if (is_subscription) {
    co_await hub.add_subscriber(context, topics);
  } else {
    for (const std::string& topic : topics) {
      hub.remove_subscriber(context.state.connection, topic);
    }
  }
  writer.write_encoded(confirmations);
}

// The hub changes only when the confirmations are sent, so no message is on their wrong side.
void add_hub_update(Command& command, Words topics, bool is_subscription) {
  Procedure& procedure = add_procedure(command);
  procedure.arguments = std::move(topics);
  procedure.is_local = true;
  procedure.run = [is_subscription, reply = std::string(command.plan.encoded_reply.get_view())](
                      ProcedureContext& context, const Words& arguments, RespWriter& writer) {
    return update_hub(context, arguments, writer, is_subscription, reply);
  };
}

template <TopicKind kind>
void translate_subscribe(Command& command) {
  MemoryBudget& budget = command.environment.memory_budget;
  Words topics = parse_topics(command, kind);
  std::size_t byte_count = 0;
  for (const std::string& topic : topics) {
    byte_count += get_topic_bytes(topic);
  }
  if (budget.get_used_bytes(MemoryPool::Connections) + byte_count >
      budget.get_limit(MemoryPool::Connections)) {
    command.set_error("OOM the gateway's memory for connections and subscriptions is full");
  }
  if (!command.get_error().empty()) {
    return;
  }
  auto& subscriptions = get_subscriptions(command, kind);
  for (const std::string& topic : topics) {
    subscriptions.emplace(topic,
                          budget.reserve_bytes(MemoryPool::Connections, get_topic_bytes(topic)));
    write_confirmation(command, &topic, subscriptions.size());
  }
  add_hub_update(command, std::move(topics), /*is_subscription=*/true);
}

template <TopicKind kind>
void translate_unsubscribe(Command& command) {
  Words topics = parse_topics(command, kind);
  if (!command.get_error().empty()) {
    return;
  }
  auto& subscriptions = get_subscriptions(command, kind);
  if (topics.empty()) {
    for (const auto& [topic, reservation] : subscriptions) {
      if (topic.starts_with(static_cast<char>(kind))) {
        topics.push_back(topic);
      }
    }
  }
  for (const std::string& topic : topics) {
    subscriptions.erase(topic);
    write_confirmation(command, &topic, subscriptions.size());
  }
  if (topics.empty()) {
    write_confirmation(command, nullptr, subscriptions.size());
  }
  add_hub_update(command, std::move(topics), /*is_subscription=*/false);
}

template <TopicKind kind>
void translate_publish(Command& command) {
  constexpr std::int64_t retention_ms = 10000;
  std::string topic = parse_topic(command, kind, command.arguments[1]);
  const std::string_view record = command.store_bytes(get_feed_record(topic));
  command.add_operation({OperationKind::Set, record, content_field,
                         command.store_bytes(encode_to_string(topic, command.arguments[2]))});
  command.add_operation({OperationKind::ExpireAfter, record, {}, {}, retention_ms});
  const auto publication = std::make_shared<Publication>(Publication{std::move(topic)});
  command.plan.publications.push_back(publication);
  command.plan.format_reply = [&hub = command.environment.channels, publication](
                                  Results /*results*/, RespWriter& writer) {
    const std::optional<std::int64_t> count = publication->receiver_count;
    writer.write_integer(count ? *count : hub.count_receivers(publication->topic));
  };
}

template <TopicKind kind>
Task<> count_subscribers(ProcedureContext& context, const Words& arguments, RespWriter& writer) {
  Words topics;
  for (const std::string& name : std::span(arguments).subspan(2)) {
    topics.push_back(make_topic(kind, name));
  }
  auto counts = co_await context.environment.channels.directory.read_counts(context, topics, false);
  writer.write_array_header(2 * topics.size());
  for (const std::string& topic : topics) {
    writer.write_bulk(topic.substr(1));
    writer.write_integer(counts[topic]);
  }
}

template <TopicKind kind>
Task<> list_topics(ProcedureContext& context, const Words& arguments, RespWriter& writer) {
  const std::string pattern = arguments.size() > 2 ? arguments[2] : "*";
  const Words prefixes{make_topic(kind, get_literal_prefix(pattern))};
  const auto counts =
      co_await context.environment.channels.directory.read_counts(context, prefixes, true);
  Words names;
  for (const auto& [topic, count] : counts) {
    if (matches_glob(pattern, topic.substr(1))) {
      names.push_back(topic.substr(1));
    }
  }
  kind == TopicKind::Pattern ? writer.write_integer(std::ssize(names))
                             : writer.write_bulk_array(names);
}

void translate_pubsub(Command& command) {
  const Arguments arguments = command.arguments;
  if (is_keyword(arguments[1], "numsub")) {
    add_procedure(command).run = count_subscribers<TopicKind::Channel>;
  } else if (is_keyword(arguments[1], "shardnumsub")) {
    add_procedure(command).run = count_subscribers<TopicKind::ShardChannel>;
  } else if (is_keyword(arguments[1], "channels") && arguments.size() <= 3) {
    add_procedure(command).run = list_topics<TopicKind::Channel>;
  } else if (is_keyword(arguments[1], "shardchannels") && arguments.size() <= 3) {
    add_procedure(command).run = list_topics<TopicKind::ShardChannel>;
  } else if (is_keyword(arguments[1], "numpat") && arguments.size() == 2) {
    add_procedure(command).run = list_topics<TopicKind::Pattern>;
  } else {
    command.set_error(
        "ERR expected PUBSUB [SHARD]CHANNELS [pattern] | [SHARD]NUMSUB [channel...] | NUMPAT");
  }
}

}  // namespace

CommandDefinitions get_channel_commands() {
  using enum CommandKind;
  using enum TopicKind;
  return {
      {"publish", 3, Write, {}, translate_publish<Channel>},
      {"spublish", 3, Write, {}, translate_publish<ShardChannel>},
      {"subscribe", -2, Standalone, {}, translate_subscribe<Channel>},
      {"psubscribe", -2, Standalone, {}, translate_subscribe<Pattern>},
      {"ssubscribe", -2, Standalone, {}, translate_subscribe<ShardChannel>},
      {"unsubscribe", -1, Standalone, {}, translate_unsubscribe<Channel>},
      {"punsubscribe", -1, Standalone, {}, translate_unsubscribe<Pattern>},
      {"sunsubscribe", -1, Standalone, {}, translate_unsubscribe<ShardChannel>},
      {"pubsub", -2, Standalone, {}, translate_pubsub},
  };
}

}  // namespace tandemkv::gateway
