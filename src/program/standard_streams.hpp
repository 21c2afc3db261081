// The kernel gives a closed stream's number to the next file that is opened, such as a wallet. What the
// program then prints would go into that file.
#pragma once

namespace larkspur {

// Call before any file is opened. A closed standard output still fails, and a closed standard error takes
// anything.
void hold_standard_streams();

}  // namespace larkspur
