# Sourced by the launcher. Makes $archive, a class-data archive or an AOT cache for $jar, as $kind says.
. "$root/deploy/launcher/lock.sh"

# The class-data archive only saves time and memory, so an empty one records that it could not be made.
make_archive() {
    rm -f "$build"/*."$kind"
    { "dump_$kind" "$work/archive" && mv "$work/archive" "$archive" || : >"$archive"; } >"$build/archive.log" 2>&1 </dev/null
}

dump_jsa() {
    "$java" -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:DumpLoadedClassList="$work/classes" -cp "$jar" \
        dev.millrace.cli.local.Rehearsal "$work" || true
    "$java" -Xshare:dump -XX:SharedClassListFile="$work/classes" -XX:SharedArchiveFile="$1" -cp "$jar"
}

# From Java 25 on it can also say which code the warm-up's made-up load ran most, so that a node compiles that at once.
dump_aot() {
    "$java" -XX:+UseG1GC -XX:AOTCacheOutput="$1" -cp "$jar" dev.millrace.cli.local.Rehearsal "$work" 10
}

if lock; then
    [ -f "$archive" ] || make_archive
    unlock
fi
