#include "ledger/sqlite/day_folder.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include "base/quota.h"
#include "ledger/sqlite/folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kCannot = "it cannot be read for now";

tl::unexpected<Error> failure_to_read() {
  if (errno == ENOENT || errno == ENOTDIR || errno == EISDIR) return fail("it is missing");
  return errno == EIO ? fail("the disk failed a read") : fail("{}: {}", kCannot, last_error());
}

}  // namespace

bool is_want_of_means(const Error& error) { return error.message.starts_with(kCannot); }

Result<DayFile> open_day_file(const fs::path& path) {
  const auto file = std::make_shared<const Descriptor>(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!*file || fstat(file->get(), &status) != 0) return failure_to_read();
  const auto read = [file](uint64_t offset, uint64_t count) -> Result<Bytes> {
    give_way();
    Bytes bytes(count);
    size_t done = 0;
    while (done < count) {
      const ssize_t more = pread(file->get(), &bytes[done], count - done, static_cast<off_t>(offset + done));
      if (more == 0) break;
      if (more < 0 && errno != EINTR) return failure_to_read();
      done += std::max<ssize_t>(more, 0);
    }
    bytes.resize(done);
    return bytes;
  };
  return DayFile::open(read, status.st_size);
}

DayFolder::DayFolder(const fs::path& ledger_file) : path_(ledger::folder_of(ledger_file) / "days") {}

fs::path DayFolder::folder_of(Shard shard) const { return path_ / fmt::format("{:03}", shard); }

fs::path DayFolder::path_of(const DayLabel& label) const {
  return folder_of(label.shard) /
         fmt::format("{}-{:02x}.day", to_string(label.day()), fmt::join(ByteView(label.hash).first(8), ""));
}

std::vector<fs::path> DayFolder::list(Shard shard) const {
  std::vector<fs::path> files = files_in(folder_of(shard));
  std::erase_if(files, [](const fs::path& file) { return file.extension() != ".day"; });
  return files;
}

Result<> DayFolder::write(const DayFile& file) const {
  const fs::path folder = folder_of(file.label().shard);
  if (const std::error_code error = make_lasting_folder(folder))
    return fail("{}: {}", folder.string(), error.message());
  return file.read()
      .and_then([&](const Bytes& bytes) {
        return write_file_atomically(path_of(file.label()),
                                     {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
      })
      .and_then([&] { return sync(file.label()); });
}

// The folders above are synced each time, since another thread may just have made them.
Result<> DayFolder::sync(const DayLabel& label) const {
  const Descriptor file(::open(path_of(label).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || fsync(file.get()) != 0) return fail("{}: {}", path_of(label).string(), last_error());
  return sync_folder(folder_of(label.shard)).and_then([&] { return sync_folder(path_); }).and_then([&] {
    return sync_folder(path_.parent_path());
  });
}

Result<DayFile> DayFolder::open(const DayLabel& label) const {
  Result<DayFile> file = open_day_file(path_of(label));
  if (file && file->label() != label) return fail("it is another file than the one that was kept there");
  return file;
}

void DayFolder::set_aside(const fs::path& file) {
  std::error_code ignored;
  fs::rename(file, fs::path(file).replace_extension(".damaged"), ignored);
}

void DayFolder::remove_drafts(Shard shard) const { sidelink::remove_drafts(folder_of(shard)); }

}  // namespace sidelink::ledger
