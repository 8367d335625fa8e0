// Switches for a study, read from the environment.
#pragma once
#include <cstdio>
#include <cstdlib>
#define X(name, usual) ([] { static const double v = std::getenv(name) ? std::atof(std::getenv(name)) : (usual); return v; }())
#define WHY(...) (X("WHY", 0) != 0 ? fprintf(stderr, "WHY " __VA_ARGS__) : 0)
