// The console's way to the relays, by a reader's key.
#pragma once

#include <filesystem>

#include "console/sources.h"

namespace sidelink::cli {

// Both files are read again when they, or the list of credentials beside the city file, have changed.
Result<console::Sources> console_sources(const std::filesystem::path& city,
                                         const std::filesystem::path& identity);

}  // namespace sidelink::cli
