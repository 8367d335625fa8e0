// The file has one record on each line, in base64.
#include "node/car/disk/record_log.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/file.h"
#include "node/io/ask_disk.h"

namespace sidelink::node {
namespace {

constexpr size_t kRecordsAtOnceMin = 16;

std::string lines_of(const auto& records) {
  std::string text = "\n";
  for (const Bytes& record : records)
    text += absl::Base64Escape(std::string(record.begin(), record.end())) + '\n';
  return text;
}

}  // namespace

RecordLog::RecordLog(const std::filesystem::path& folder) : path_(folder / "revocations") {
  if (std::error_code error; !std::filesystem::exists(path_, error)) return;
  const Result<std::string> text =
      read_with_retries([&] { return read_file(path_); }, [](const auto& read) { return read.has_value(); });
  if (!text) {
    spdlog::warn("{}; the car must learn those revocations again", text.error().message);
    return;
  }
  for (const auto line : absl::StrSplit(*text, '\n', absl::SkipEmpty())) {
    if (std::string bytes; absl::Base64Unescape(line, &bytes)) logged_.emplace(bytes.begin(), bytes.end());
  }
  synced_ = logged_.empty();
}

std::vector<Bytes> RecordLog::with(const std::vector<Bytes>& records) const {
  if (logged_.empty()) return records;
  std::set<Bytes> all = logged_;
  all.insert(records.begin(), records.end());
  return {all.begin(), all.end()};
}

std::vector<Bytes> RecordLog::take_over(std::vector<Bytes> records) {
  synced_ = synced_ || write_file_atomically(path_, lines_of(logged_));
  if (!synced_) return records;
  std::erase_if(records, [&](const Bytes& record) { return logged_.contains(record); });
  if (records.size() < kRecordsAtOnceMin) return records;
  const Descriptor file(::open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!file || !write_all(file.get(), lines_of(records)) || fsync(file.get()) != 0 ||
      !sync_folder(path_.parent_path()))
    return records;
  logged_.insert(records.begin(), records.end());
  return {};
}

}  // namespace sidelink::node
