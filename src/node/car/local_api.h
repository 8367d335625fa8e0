// The JSON API through which a car's own software drives `sidelink car`. docs/integration.md describes it.
#pragma once

#include "node/io/local_users.h"
#include "node/service/http_server.h"

namespace sidelink::node {

class CarService;

// Any local program may read. Only `users` may change anything.
std::vector<Route> local_api_routes(CarService& service, const OwnUsers& users);

}  // namespace sidelink::node
