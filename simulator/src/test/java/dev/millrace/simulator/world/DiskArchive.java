package dev.millrace.simulator.world;

import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** A world's disks as a zip file. Each machine has a folder, named by its address, that is laid out as a real node's. */
public final class DiskArchive {
    /** So that the same disks make the same file. */
    private static final LocalDateTime NO_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

    private DiskArchive() {}

    public static void write(World world, Path zip) throws IOException {
        try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(zip))) {
            for (Machine machine : world.machines()) {
                for (Map.Entry<String, FakeFile> file : machine.disk().files().entrySet()) {
                    ZipEntry entry = new ZipEntry(machine.address() + "/" + file.getKey());
                    entry.setTimeLocal(NO_TIME);
                    out.putNextEntry(entry);
                    out.write(file.getValue().read(0, file.getValue().size()));
                }
            }
        }
    }

    /** The machines must be down. */
    public static void read(Path zip, World world) throws IOException {
        try (ZipInputStream in = new ZipInputStream(Files.newInputStream(zip))) {
            for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
                String[] addressAndPath = entry.getName().split("/", 2);
                FakeFile file = new FakeFile();
                file.append(Bytes.of(in.readAllBytes()));
                file.sync();
                world.machine(addressAndPath[0]).disk().files().put(addressAndPath[1], file);
            }
        }
    }
}
