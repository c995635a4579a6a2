# Prints the first lines of each failure in the output of make, without the servers' logs.
function print_line() { print substr($0, 1, 400) }

/^ *--- FAIL|^panic:|^fatal error:|^WARNING: DATA RACE/ { remaining_line_count = 12 }
/^(FAIL|ERROR|E   |make: \*\*\*)/ { remaining_line_count = 0; print_line() }
/: log of .* ends with:$|^ok / { remaining_line_count = 0 }
remaining_line_count > 0 && !/^ *(time=|[0-9\/]+ [0-9:]+ [A-Z]+ |$)/ { remaining_line_count--; print_line() }
