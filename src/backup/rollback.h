#pragma once

#include <functional>
#include <string>
#include <vector>

#include "backup/backup_reader.h"
#include "backup/selection_transaction.h"
#include "tandemkv/client.h"

namespace tandemkv {

struct KeySelection {
  std::vector<std::string> keys;
  std::vector<std::string> key_prefixes;

  // Fails if a name selects only the records of idempotency keys, or internal records.
  [[nodiscard]] Status check_names() const;
};

// Returns selected records of a running cluster to their state in a backup. That deletes those
// which the backup lacks. It holds the selected records of the backup in memory. It changes no
// idempotency key, since the effects of that key's request may remain.
class Rollback {
 public:
  // client must have no I/O thread.
  explicit Rollback(Client& client) : client_(client), session_(client.open_session()) {}

  // Reads only. Fails if it finds no record, or none for one of selection.keys.
  // Precondition: selection.check_names has succeeded.
  Status select_records(BackupReader& backup, const KeySelection& selection);
  // Passes a line for each record that differs, and one for each of its differences. Returns the
  // number of such records.
  Result<std::size_t> describe_changes(const std::function<void(std::string_view)>& print_line);
  [[nodiscard]] std::size_t get_record_count() const { return records_.size(); }
  // Returns true if one transaction sufficed. Otherwise it works as RecordLoader does. Passes a
  // line for each record that was created since select_records, and that it has deleted too.
  // Precondition: fence_ended_commands has preceded select_records.
  Result<bool> apply_changes(const std::function<void(std::string_view)>& print_line);

 private:
  Status load_records();
  Status select_keys(BackupReader& backup, const std::string& key_prefix, bool is_whole_key);
  void add_operation(const Operation& operation);

  Client& client_;
  Session session_;
  std::vector<std::string> key_prefixes_;
  RecordWrites records_;
};

}  // namespace tandemkv
