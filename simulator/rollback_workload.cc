#include "simulator/rollback_workload.h"

#include "common/keys.h"
#include "common/shard_table.h"
#include "wire/key_scan.h"

namespace tandemkv::simulator {
namespace {

constexpr std::string_view bag_prefix = "bag:";
constexpr std::string_view item_field = "sword";
constexpr int bag_count = 6;

}  // namespace

RollbackWorkload::RollbackWorkload(SimulatedCluster& cluster,
                                   const std::vector<SimulatedClient*>& clients,
                                   Duration max_interval)
    : cluster_(cluster), random_(cluster.get_random()), clients_(clients) {
  for (int index = 0; index < bag_count; ++index) {
    keys_.push_back(fmt::format("{}{}", bag_prefix, index));
  }
  cluster.get_scheduler().repeat_action(max_interval, is_active_, [this] { start_step(); });
}

void RollbackWorkload::start_step() {
  check_item();
  SimulatedClient* const client = random_.draw_item(clients_);
  const std::int64_t lease_id = random_.draw_boolean(0.5) ? random_.draw_integer(1, INT32_MAX) : 0;
  if (!client->get_process().is_running()) {
    return;
  }
  const ShardTable& shards = client->get_core().get_shard_table();
  std::vector<std::string> shard_keys = shards.make_key_per_shard();
  std::erase(shard_keys, "");
  read_version(std::make_shared<Rollback>(Rollback{client, client->open_unrecorded_session(),
                                                   lease_id, shards, std::move(shard_keys)}),
               0);
}

void RollbackWorkload::check_item() {
  Request request;
  for (const std::string& key : keys_) {
    request.get_field(key, item_field);
  }
  SimulatedClient* const client = random_.draw_item(clients_);
  const auto handle_reply = [this, is_required = has_item_](const Reply& reply) {
    if (!reply.is_ok()) {
      return;
    }
    std::vector<std::string> holders;
    for (std::size_t index = 0; index < keys_.size(); ++index) {
      if (reply.results.at(index).value) {
        holders.push_back(keys_[index]);
      }
    }
    if (holders.size() == 1) {
      move_item(holders.front(), random_.draw_integer(0, 4));
    } else if (!holders.empty() || is_required) {
      cluster_.report_violation(fmt::format("rollback: {} records have the item", holders.size()));
    }
  };
  client->submit_request(client->open_unrecorded_session(), request, handle_reply);
}

void RollbackWorkload::move_item(const std::string& source_key, std::int64_t move_count) {
  if (move_count == 0 || !is_active_) {
    return;
  }
  const std::string target_key = random_.draw_item(keys_);
  Request request;
  request.require_exists(source_key, item_field)
      .delete_field(source_key, item_field)
      .set_field(target_key, item_field, "1");
  SimulatedClient* const client = random_.draw_item(clients_);
  client->submit_request(client->open_unrecorded_session(), request, [=, this](const Reply& reply) {
    if (reply.is_ok()) {
      move_item(target_key, move_count - 1);
    }
  });
}

void RollbackWorkload::read_version(const std::shared_ptr<Rollback>& rollback,
                                    std::size_t shard_index) {
  if (shard_index == rollback->shard_keys.size()) {
    read_page(rollback, "");
    return;
  }
  const std::string& key = rollback->shard_keys[shard_index];
  Request request;
  request.permit_reserved_keys().add_operation(
      {OperationKind::GetKeyPrefixVersion, key, bag_prefix, "5", rollback->lease_id});
  rollback->client->submit_request(rollback->session, request, [=, this](const Reply& reply) {
    if (reply.is_ok() && is_active_ &&
        is_prefix_version_of_table(reply.results.at(0).value.value(), rollback->shards)) {
      rollback->transaction.add_operation({OperationKind::RequireKeyPrefixVersion, key, bag_prefix,
                                           reply.results.at(0).value.value(), rollback->lease_id});
      read_version(rollback, shard_index + 1);
    }
  });
}

void RollbackWorkload::read_page(const std::shared_ptr<Rollback>& rollback,
                                 std::string_view cursor) {
  const auto handle_page = [this, rollback](const Reply& reply) {
    if (!reply.is_ok() || !is_active_) {
      return;
    }
    const OperationResult& page = reply.results.at(0);
    for (const std::string& key : page.elements) {
      rollback->transaction.delete_record(key);
    }
    if (page.value) {
      read_page(rollback, *page.value);
      return;
    }
    rollback->transaction.permit_reserved_keys().set_field(keys_.front(), item_field, "1");
    rollback->client->submit_request(rollback->session, rollback->transaction,
                                     [this](const Reply& outcome) {
                                       has_item_ |= outcome.is_ok();
                                       if (is_active_) {
                                         check_item();
                                       }
                                     });
  };
  rollback->client->submit_request(rollback->session, Request().scan_keys(bag_prefix, cursor, 1000),
                                   handle_page);
}

}  // namespace tandemkv::simulator
