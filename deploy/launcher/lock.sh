# Sourced. Lets one launcher at a time write to $builds, and gives it the folder $work.
work=$builds/work.$$
jobs=

# The lock is a link to its holder's pid, so that one left by a killed build can be told from a live one.
lock() {
    mkdir -p "$builds" 2>/dev/null && [ -w "$builds" ] || return 1
    until ln -s "$$" "$builds/lock" 2>/dev/null; do
        holder=$(readlink "$builds/lock") || continue
        if kill -0 "$holder" 2>/dev/null; then sleep 1; else rm -f "$builds/lock"; fi
    done
    trap unlock EXIT
    trap 'exit 130' INT TERM HUP
    rm -rf "$builds"/work* 2>/dev/null || true # What a killed build started may still be writing there.
    mkdir "$work"
}

unlock() {
    end_jobs
    rm -rf "$work" "$builds/lock"
    trap - EXIT INT TERM HUP
}

end_jobs() {
    for job in $jobs; do
        kill "$job" && wait "$job" || true
    done 2>/dev/null
    jobs=
}
