#include "lab/record/archive.h"

#include <algorithm>

#include "base/file.h"
#include "lab/record/codec.h"
#include "lab/record/run_info.h"

namespace sidelink::lab::record {
namespace {

namespace fs = std::filesystem;

template <typename Records>
bool decode_block(ByteView payload, uint32_t version, Records& records) {
  Decoder in(payload, version);
  while (!in.empty()) {
    uint8_t tag = 0;
    in.get(tag);
    bool known = false;
    records.for_each_list([&]<typename Kind>(std::vector<Kind>& list) {
      if (tag != Records::template tag_of<Kind>()) return;
      in.get(list.emplace_back());
      known = true;
    });
    if (!known) return false;
  }
  return in.ok();
}

// As after `--out out/street` and then `--out out`. A machine's share of a run has no verdict of its own.
bool holds_another_run(const fs::path& inner, const fs::path& folder) {
  const auto described = read_file(inner / kRunFile);
  return described &&
         (fs::exists(inner / kSummaryFile) || *described != read_file(folder / kRunFile).value_or(""));
}

template <typename Kind>
void sort_by_time(std::vector<Kind>& list) {
  if constexpr (requires { list.front().at; })
    if (!std::ranges::is_sorted(list, {}, &Kind::at)) std::ranges::stable_sort(list, {}, &Kind::at);
}

}  // namespace

Result<std::vector<fs::path>> find_files(const fs::path& folder, std::string_view extension) {
  std::vector<fs::path> files;
  try {
    for (auto entry = fs::recursive_directory_iterator(folder); entry != fs::end(entry); ++entry) {
      if (entry->is_directory() && holds_another_run(entry->path(), folder))
        entry.disable_recursion_pending();
      if (entry->path().extension() == extension) files.push_back(entry->path());
    }
  } catch (const fs::filesystem_error& error) {
    return fail("{}: cannot list it: {}", folder.string(), error.code().message());
  }
  std::ranges::sort(files);
  return files;
}

Result<Archive> Archive::open(const fs::path& folder) {
  auto files = find_files(folder, kRecordsExtension);
  if (!files) return fail(files.error());
  Archive archive;
  archive.files_ = std::move(*files);
  for (size_t file = 0; file < archive.files_.size(); ++file) {
    const auto places = list_blocks(archive.files_[file]);
    if (!places) return fail(places.error());
    for (const BlockPlace& place : *places) archive.blocks_[place.convoy].push_back({file, place});
  }
  return archive;
}

std::vector<uint32_t> Archive::convoys() const {
  std::vector<uint32_t> convoys;
  for (const auto& [convoy, blocks] : blocks_)
    if (convoy != kWholeRun) convoys.push_back(convoy);
  return convoys;
}

template <typename Records>
Result<Records> Archive::read(uint32_t convoy) const {
  Records records;
  const auto found = blocks_.find(convoy);
  if (found == blocks_.end()) return records;
  BlockReader reader;
  for (const auto& [file, place] : found->second) {
    const auto payload = reader.read(files_[file], place);
    if (!payload) return fail(payload.error());
    if (!decode_block(*payload, place.version, records))
      return fail("{}: the block at byte {} holds an unknown record", files_[file].string(), place.offset);
  }
  records.for_each_list([](auto& list) { sort_by_time(list); });
  return records;
}

Result<ConvoyRecords> Archive::read_convoy(uint32_t convoy) const { return read<ConvoyRecords>(convoy); }
Result<RunRecords> Archive::read_run() const { return read<RunRecords>(kWholeRun); }

}  // namespace sidelink::lab::record
