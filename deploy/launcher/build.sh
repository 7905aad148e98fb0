# Sourced by the launcher in a source tree. Sets $build to the folder of these sources' jars, and builds them if need be.
#
# Each build goes to .build/<checksum of the sources>, and its jars never change after that. So neither a rebuild nor
# Maven can disturb running nodes, and a copy of the tree needs no Maven, whatever its file times.
. "$root/deploy/launcher/lock.sh"

# Run in the project's root.
sources() {
    find pom.xml .mvn ./*/pom.xml ./*/src/main ./cluster/*/pom.xml ./cluster/*/src/main -type f ! -name '.*' ! -name '*~' | LC_ALL=C sort
}

# Runs Maven so that it ends with this script. A shell acts on a signal at once only while it waits for a background
# job, and SIGKILL runs no trap, so a second job watches for that.
run_maven() {
    (cd "$work" && MAVEN_OPTS="-Djansi.noreset=true ${MAVEN_OPTS-}" exec mvn "$@") >&2 </dev/null &
    maven=$!
    (while kill -0 $$; do sleep 1; done; kill $maven) >/dev/null 2>&1 &
    watcher=$!
    jobs="$maven $watcher"
    status=0
    wait $maven || status=$?
    jobs=$watcher
    end_jobs
    return $status
}

# Compiles a copy of the sources, so that it shares no files with a Maven run in the tree.
compile() {
    command -v mvn >/dev/null || fail "needs Maven 3.8 or later to build"
    echo "millrace: building, which is needed only when the sources have changed" >&2
    (cd "$root" && sources | tar -cf - -T -) | (cd "$work" && tar -xf -)
    run_maven -B -q -T 1C -Dquick -DskipTests -pl cli -am package || fail "the build failed"
    mkdir "$work/jars"
    mv "$work/cli/target/millrace.jar" "$work/cli/target/lib" "$work/jars"
    mv "$work/jars" "$build"
}

# Keeps the three newest builds, and any that a process is using.
prune() {
    in_use=$(ps -A -ww -o args 2>/dev/null) || return 0
    ls -dt "$builds"/[0-9]* | tail -n +4 | while IFS= read -r old; do
        case $in_use in
            *"$old/"*) ;;
            *) rm -rf "$old" ;;
        esac
    done
}

build=$builds/$(cd "$root" && sources | tr '\n' '\0' | xargs -0 cksum | cksum | tr ' ' -)
if [ ! -f "$build/millrace.jar" ]; then
    lock || fail "cannot write to $builds"
    [ -f "$build/millrace.jar" ] || compile
    prune
    unlock
fi
