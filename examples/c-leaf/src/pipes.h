// Standard input and output. The application may write an acknowledgement before it reads the next line, so the leaf
// must accept input while it waits to print.
#pragma once

// Returns once a line can be printed. Until then it moves standard input to a file.
void wait_for_output(void);

// Returns a descriptor that is readable when read_line has input, or -1 after the end of the input.
int get_input_descriptor(void);

// Returns NULL unless a line is complete. A line that is longer than any file name is truncated. It does not block.
const char *read_line(void);
