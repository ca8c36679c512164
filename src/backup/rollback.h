#pragma once

#include <functional>
#include <set>
#include <string>

#include "backup/backup_source.h"
#include "backup/selection_lease.h"
#include "backup/selection_transaction.h"
#include "tandemkv/client.h"

namespace tandemkv {

// Fails if a name selects only the records of idempotency keys, or internal records.
[[nodiscard]] Status check_selection(const KeySelection& selection);

// Returns selected records of a running cluster to their state in a backup. That deletes those
// which the backup lacks. It holds the selected records of the backup in memory. It changes no
// idempotency key, since the effects of that key's request may remain.
class Rollback {
 public:
  using LinePrinter = std::function<void(std::string_view)>;

  // client must have no I/O thread.
  explicit Rollback(Client& client) : client_(client), session_(client.open_session()) {}

  // Reads only. Fails if it finds no record, or none for one of selection.keys.
  // Precondition: check_selection has succeeded.
  Status select_records(BackupSource& backup, const KeySelection& selection);
  // Passes a line for each record that differs, and one for each of its differences. Returns the
  // number of such records.
  Result<std::size_t> describe_changes(const LinePrinter& print_line);
  [[nodiscard]] std::size_t get_record_count() const { return records_.size(); }
  // After a success, the selection has been exactly as in the backup at one instant. Returns true
  // if one transaction sufficed. If none does, it returns InvalidArgument and changes no record,
  // unless are_clients_stopped. Passes a line for each record that was created since
  // select_records, and that it deletes too.
  // Precondition: fence_ended_commands has preceded select_records.
  Result<bool> apply_changes(bool are_clients_stopped, const LinePrinter& print_line);

 private:
  // Two forms of the same change.
  struct Writes {
    RecordWrites records;  // Those of records_ that the cluster lacks.
    RecordWrites updates;  // For each, the operations on its different fields, if they are shorter.
  };

  Result<bool> replace_differences(bool are_clients_stopped, const LinePrinter& print_line);
  // has_loaded: an earlier result was written.
  Result<Writes> find_writes(bool has_loaded, const LinePrinter& print_line);
  void add_deletions(const std::set<std::string>& keys, const LinePrinter& print_line);
  Status select_keys(BackupSource& backup, const std::string& key_prefix, bool is_whole_key);
  void add_operation(const Operation& operation);

  Client& client_;
  Session session_;
  KeySelection selection_;
  RecordWrites records_;
};

}  // namespace tandemkv
