#pragma once

#include <chrono>
#include <map>
#include <string>

#include "archive/catalog/archive_catalog.h"
#include "archive/writer/archiver_state.h"

namespace tandemkv {

// Returns the name of an absent object of the base, or else the empty string.
Result<std::string> find_absent_base_object(ArchiveCatalog& catalog, BaseId id);

// CB16: lists the objects that the next cuts of one stream will need, and marks the bases that
// cannot serve them. It reads no blocks, so only `archive verify` finds damage.
class StoreAuditor {
 public:
  StoreAuditor(ArchiveCatalog& catalog, SegmentStream stream, ArchiverState& state)
      : catalog_(catalog), stream_(stream), state_(state) {}

  // Does nothing unless an audit is due. They take at most a twentieth of the time.
  Status run_step();

 private:
  // By base: the name of an absent object that it needs, or else the empty string.
  using AbsentNames = std::map<BaseId, std::string>;

  Status audit_store();
  Status restore_identity();
  Result<AbsentNames> find_absent_objects(const NumberedIndex<SegmentIndex>& last);

  ArchiveCatalog& catalog_;
  const SegmentStream stream_;
  ArchiverState& state_;
  std::chrono::steady_clock::time_point next_audit_time_;
};

}  // namespace tandemkv
