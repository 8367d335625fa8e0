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

bool write_and_sync(const std::filesystem::path& path, int flags, std::string_view text) {
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | flags, 0644));
  return file && write_all(file.get(), text) && fsync(file.get()) == 0 && sync_folder(path.parent_path());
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
  unsynced_ = *text;
}

std::vector<Bytes> RecordLog::with(const std::vector<Bytes>& records) const {
  if (logged_.empty()) return records;
  std::set<Bytes> all = logged_;
  all.insert(records.begin(), records.end());
  return {all.begin(), all.end()};
}

std::vector<Bytes> RecordLog::take_over(std::vector<Bytes> records) {
  if (!unsynced_.empty() && !write_and_sync(path_, 0, unsynced_)) return records;
  unsynced_ = std::string();
  std::erase_if(records, [&](const Bytes& record) { return logged_.contains(record); });
  if (records.size() < kRecordsAtOnceMin) return records;
  std::string text = "\n";
  for (const Bytes& record : records)
    text += absl::Base64Escape(std::string(record.begin(), record.end())) + '\n';
  if (!write_and_sync(path_, O_APPEND, text)) return records;
  logged_.insert(records.begin(), records.end());
  return {};
}

}  // namespace sidelink::node
