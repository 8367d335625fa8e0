#include "node/service/file_watch.h"

#include <sys/stat.h>

#include <utility>

namespace sidelink::node {

bool FileWatch::has_settled_change() {
  const Looks before = std::exchange(last_, look());
  return last_ == before && last_ != read_;
}

// The time of the last change to the inode covers the file's rights too, and no program can set it back.
FileWatch::Looks FileWatch::look() const {
  Looks looks(paths_.size());
  for (size_t i = 0; i < paths_.size(); ++i) {
    if (struct stat file{}; ::stat(paths_[i].c_str(), &file) == 0) {
      looks[i] = {static_cast<int64_t>(file.st_dev), static_cast<int64_t>(file.st_ino), file.st_size,
                  file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
    }
  }
  return looks;
}

}  // namespace sidelink::node
