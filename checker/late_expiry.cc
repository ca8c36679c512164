#include <fmt/format.h>

#include "checker/model.h"

namespace tandemkv::checker {

void check_late_expiry(Model& model) {
  for (Index cell = 0; cell < model.cells.size(); ++cell) {
    for (const Observation& observation : model.cells[cell].observations) {
      if (observation.source == no_index) {
        continue;
      }
      const Version& version = model.versions[observation.source];
      if (version.value.kind != Value::Kind::Absent &&
          model.get_recorded_interval(observation.reader).earliest > version.max_deadline) {
        model.add_violation(
            ViolationKind::LateExpiry,
            fmt::format("{} observed {} as written by {}, but began after its deadline.",
                        model.format_request_name(observation.reader), model.format_cell_name(cell),
                        model.format_request_name(version.writer)),
            {version.writer, observation.reader});
      }
    }
  }
}

}  // namespace tandemkv::checker
