#include "lab/disk/undo_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/icl/interval_set.hpp>
#include <fstream>

#include "base/file.h"

namespace sidelink::lab {
namespace {

namespace fs = std::filesystem;
using Note = UndoLog::Note;
using Places = boost::icl::interval_set<uint64_t>;

constexpr uint64_t kFailedSync = UINT64_MAX;  // as a note's size

std::vector<Note> notes_in(const std::string& content) {
  std::vector<Note> notes;
  for (ByteReader in(bytes_of(content)); in.remaining() > 0;) {
    const Note note{in.get<uint64_t>(), in.get<uint64_t>(), in.get<uint64_t>(),
                    in.get_bytes(in.get<uint64_t>())};
    if (in.ok()) notes.push_back(note);
  }
  return notes;
}

Places places(uint64_t first, uint64_t count) {
  return Places(Places::interval_type::right_open(first, first + count));
}

}  // namespace

UndoLog::UndoLog(const fs::path& file)
    : path_(file.string() + kUndoSuffix),
      descriptor_(open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)) {}

UndoLog::~UndoLog() { close(descriptor_); }

bool UndoLog::note(const Note& note) const {
  Bytes record;
  ByteWriter out(record);
  for (const uint64_t number : {note.size, note.offset, note.count, uint64_t{note.bytes.size()}})
    out.put(number);
  out.put_bytes(note.bytes);
  return write(descriptor_, record.data(), record.size()) == static_cast<ssize_t>(record.size());
}

bool UndoLog::note_failed_sync() {
  may_have_lost_writes_ = true;
  return note({.size = kFailedSync});
}

bool UndoLog::note_sync(uint64_t size) {
  const Result<std::string> content = std::exchange(may_have_lost_writes_, false) ? read_file(path_) : "";
  if (!content || ftruncate(descriptor_, 0) != 0) return false;
  std::vector<Note> notes = notes_in(*content);
  Places unwritten = places(0, size);
  for (; !notes.empty() && notes.back().size != kFailedSync; notes.pop_back())
    unwritten -= places(notes.back().offset, notes.back().count);
  bool lost = false;
  for (const Note& failed : notes) {
    for (const auto& part : places(failed.offset, failed.count) & unwritten) {
      Bytes old(failed.bytes.begin(), failed.bytes.end());
      old.resize(part.upper() - failed.offset);
      const ByteView kept = ByteView(old).subspan(part.lower() - failed.offset);
      if (!note({size, part.lower(), kept.size(), kept})) return false;
      lost = true;
    }
  }
  return !lost || note_failed_sync();
}

Result<> UndoLog::take_back(const fs::path& side_file) {
  const Result<std::string> content = read_file(side_file);
  if (!content) return fail(content.error());
  std::vector<Note> notes = notes_in(*content);
  std::erase_if(notes, [](const Note& note) { return note.size == kFailedSync; });
  const fs::path path = fs::path(side_file).replace_extension();
  std::error_code error;
  if (!notes.empty() && fs::exists(path)) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    for (auto note = notes.rbegin(); note != notes.rend(); ++note) {
      file.seekp(static_cast<std::streamoff>(note->offset));
      file.write(reinterpret_cast<const char*>(note->bytes.data()),
                 static_cast<std::streamsize>(note->bytes.size()));
    }
    file.close();
    fs::resize_file(path, notes.front().size, error);
    if (!file || error) return fail("{}: cannot take back its unsynced writes", path.string());
  }
  fs::remove(side_file, error);
  return {};
}

}  // namespace sidelink::lab
