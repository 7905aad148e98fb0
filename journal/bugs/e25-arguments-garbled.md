# E25: letters outside ASCII were garbled in arguments

**How it showed.** An independent tester of the clients ran `millrace sql` with `LANG` naming a locale that was not installed, as after `ssh` to a slim server. `WHERE town = 'Zürich'` was stored with
two replacement characters, and never matched. The exit was 0.

**Cause.** The launcher chose UTF-8 only where the locale was named `C` or `POSIX`. The C library falls back to `C` if any category's locale is missing.

**Fix.** The launcher asks `locale` what is in force. An argument that Java still could not decode is refused. `ArgumentTextTest` fails without either.

**Cost.** One more small process at each start. A statement that really has U+FFFD in it must come from a file.
