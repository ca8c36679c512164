#include "common/metric_list.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace tandemkv {

void MetricList::add_histogram(std::string_view name, const char* help,
                               const LatencyHistogram& histogram, const Labels& labels) {
  start_family(name, help, "histogram");
  Labels bucket_labels = labels;
  std::string& bound = bucket_labels.emplace_back("le", "").second;
  double count = 0;
  for (std::size_t bucket = 0; bucket < histogram.counts.size(); ++bucket) {
    count += static_cast<double>(histogram.counts[bucket]);
    if (const bool is_last = bucket + 1 == histogram.counts.size(); is_last || bucket % 8 == 7) {
      bound =
          is_last ? "+Inf" : fmt::to_string(to_seconds(LatencyHistogram::get_upper_bound(bucket)));
      add_sample("_bucket", bucket_labels, count);
    }
  }
  add_sample("_sum", labels, to_seconds(Duration(histogram.total_us)));
  add_sample("_count", labels, count);
}

void MetricList::start_family(std::string_view name, const char* help, const char* type) {
  if (name != family_name_) {
    family_name_ = name;
    text_ += fmt::format("# HELP tandemkv_{0} {1}\n# TYPE tandemkv_{0} {2}\n", name, help, type);
  }
}

void MetricList::add_sample(std::string_view suffix, const Labels& labels, double value) {
  text_ += fmt::format("tandemkv_{}{}", family_name_, suffix);
  char separator = '{';
  for (const auto& [name, text] : labels) {
    text_ +=
        fmt::format("{}{}=\"{}\"", std::exchange(separator, ','), name,
                    absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
  }
  text_ += fmt::format("{} {}\n", labels.empty() ? "" : "}", value);
}

}  // namespace tandemkv
