// Files, read and replaced. Errors name the file and the cause.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/descriptor.h"
#include "base/result.h"

namespace sidelink {

inline constexpr size_t kFileBytesMax = size_t{1} << 30;
inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

enum class FileAccess { kEveryone, kOwnerOnly };

Result<std::string> read_file(const std::filesystem::path& path, size_t bytes_max = kFileBytesMax);

// The same for UTF-8 text, without its byte order mark.
Result<std::string> read_text_file(const std::filesystem::path& path, size_t bytes_max = kFileBytesMax);

// For a file that need not fit in memory.
Result<Descriptor> open_to_read(const std::filesystem::path& path);
// Appends to `content` until it has over `bytes`, or the file has ended, which gives false.
Result<bool> read_more(const Descriptor& file, const std::filesystem::path& path, size_t bytes,
                       std::string& content);
// Takes the byte order mark off the beginning of a text file, which must not be UTF-16.
Result<> drop_byte_order_mark(const std::filesystem::path& path, std::string& text);

// Synced before it returns. After a crash the file is the old one or the new one, never a mix.
Result<> write_file_atomically(const std::filesystem::path& path, std::string_view content,
                               FileAccess access = FileAccess::kEveryone);
// Makes the names in a folder durable.
Result<> sync_folder(const std::filesystem::path& path);
// Makes a folder and its missing parents, with durable names. One whose name cannot be synced is not left.
std::error_code make_lasting_folder(const std::filesystem::path& path);
// Gives a file the owner and the group's rights of the one that it will replace, as the function above does.
void inherit_access(const std::filesystem::path& old, const std::filesystem::path& replacement);
// Removes what such crashes have left in a folder in which nobody is writing.
void remove_drafts(const std::filesystem::path& folder);

bool write_all(int descriptor, std::string_view content);

// Whether that errno says that the disk is read-only, full or failing, and not that a path is wrong.
constexpr bool is_disk_fault(int error) {
  return error == EROFS || error == ENOSPC || error == EDQUOT || error == EIO;
}

}  // namespace sidelink
