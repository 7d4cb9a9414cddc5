#pragma once
#include <cstdlib>
#include <cstring>
#define XK(name) ([] { static const bool on = getenv("X") && strstr(getenv("X"), name); return on; }())
