#pragma once

#include <chrono>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/latency_histogram.h"

namespace tandemkv {

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// Builds a page in the Prometheus text format. Names get the prefix "tandemkv_". All samples of one
// name must be added by adjacent calls.
class MetricList {
 public:
  using Labels = std::vector<std::pair<std::string, std::string>>;

  void add_counter(std::string_view name, const char* help, auto value, const Labels& labels = {}) {
    start_family(name, help, "counter");
    add_sample("", labels, static_cast<double>(value));
  }
  void add_gauge(std::string_view name, const char* help, auto value, const Labels& labels = {}) {
    start_family(name, help, "gauge");
    add_sample("", labels, static_cast<double>(value));
  }
  // Exports one bucket per power of two.
  void add_histogram(std::string_view name, const char* help, const LatencyHistogram& histogram,
                     const Labels& labels = {});

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  void start_family(std::string_view name, const char* help, const char* type);
  void add_sample(std::string_view suffix, const Labels& labels, double value);

  std::string family_name_;
  std::string text_;
};

}  // namespace tandemkv
