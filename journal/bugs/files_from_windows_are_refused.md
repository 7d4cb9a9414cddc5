# Passwords and settings from Windows were refused without their cause

**Found** by an independent test of the clients. The release has it too.

**How it showed.** A password file with CRLF or a byte order mark gave "authentication failed". One in UTF-16 or Latin-1 gave an exception of the JSON library.
`FERRY_SHED=off` with a carriage return was refused, in a message that the terminal overwrote. A script with CRLF gave "No such file or directory".

**Cause.** The password was read like the job's secret, which is binary. Only numbers among the settings were trimmed.

**Fix.** The password has its own reader, which takes off the mark and the line's end, and names a file that is not UTF-8. All settings but free text are trimmed.
A program that exists but cannot be started is said to lack its interpreter. Paths and `FERRY_INTERFACE` are still taken as they are, and their errors quote them.

**Test.** `stories.files_from_windows_start_a_job`. **Cost.** A password cannot end with a carriage return.

**Attack.** An independent test used a password with an accent and a final blank, saved with CRLF, with CR alone and with a mark: all worked. Files with only a line's end or a mark, and UTF-16 without a mark, are refused, but only as "authentication failed". Settings with tabs or carriage returns were taken, and blank ones refused.
