# A balance for today gave advice that fits only a statement

`balance --at` with today's date advised to "leave the end out". The same text serves a balance and both ends of a period, so it now advises what fits all three: the latest height, or a day or time that is over.
