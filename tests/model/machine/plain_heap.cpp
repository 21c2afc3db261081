// This program starts a node many times a second, on little data. A roomy heap would take most of its time.
#include "program/roomy_heap.hpp"

larkspur::RoomyHeap::RoomyHeap() = default;
larkspur::RoomyHeap::~RoomyHeap() { room_ = nullptr; }
