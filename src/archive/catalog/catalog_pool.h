#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <vector>

#include "archive/catalog/archive_catalog.h"

namespace tandemkv {

// One catalog for each of several threads.
class CatalogPool {
 public:
  CatalogPool(const ArchiveCatalog& catalog, std::size_t job_count) {
    while (catalogs_.size() < job_count) {
      catalogs_.push_back(catalog.open_sibling());
    }
  }

  [[nodiscard]] ArchiveCatalog& get_catalog(std::size_t job_index = 0) {
    return catalogs_.at(job_index);
  }
  [[nodiscard]] std::size_t get_job_count() const { return catalogs_.size(); }

  // Calls process_item(job_index, item_index) for each index below item_count. An error stops all
  // threads, and is returned.
  Status process_items(std::size_t item_count,
                       const std::function<Status(std::size_t, std::size_t)>& process_item) {
    std::atomic<std::size_t> next_index = 0;
    const auto run_job = [&](std::size_t job_index) {
      for (std::size_t index = 0; (index = next_index++) < item_count;) {
        if (Status status = process_item(job_index, index); !status.is_ok()) {
          next_index = item_count;
          return status;
        }
      }
      return Status();
    };
    std::vector<std::future<Status>> jobs;
    for (std::size_t job_index = 1; job_index < std::min(get_job_count(), item_count);
         ++job_index) {
      jobs.push_back(std::async(std::launch::async, run_job, job_index));
    }
    Status status = run_job(0);
    for (std::future<Status>& job : jobs) {
      status = status.is_ok() ? job.get() : status;
    }
    return status;
  }

 private:
  std::vector<ArchiveCatalog> catalogs_;
};

}  // namespace tandemkv
