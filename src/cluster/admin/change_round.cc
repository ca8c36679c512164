#include "cluster/admin/change_round.h"

#include <absl/strings/escaping.h>

#include <vector>

#include "wire/codec.h"

namespace tandemkv {

Status run_change_round(AdminClient& admin, ChangeFeed& feed,
                        std::map<NodeId, ChangeQuery>& queries, Status& last_error) {
  std::vector<AdminCall> calls;
  calls.reserve(queries.size());
  for (auto& [node, query] : queries) {
    calls.push_back(
        {node,
         query.filter.reads_entries ? "read_log" : "read_changes",
         {{"query", absl::Base64Escape(encode_to_string(query))},
          {"extension", absl::Base64Escape(encode_to_string(ChangeQueryExtension{query}))}}});
  }
  const std::vector<Result<std::string>> bodies = admin.execute_calls(calls);
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const Result<std::string>& body = bodies[index];
    if (body.is_ok()) {
      feed.handle_reply(calls[index].node, *body);
      continue;
    }
    last_error = body.get_status();
    if (last_error.code == ErrorCode::Unauthorized) {
      return last_error;
    }
    feed.handle_error(calls[index].node, last_error.code);
  }
  return {};
}

}  // namespace tandemkv
