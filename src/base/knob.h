#pragma once
#include <cstdlib>
#define K(n, d) ([] { static const double v = std::getenv("K_" #n) ? std::atof(std::getenv("K_" #n)) : (d); return v; }())
