package dev.millrace.cli.archive;

import dev.millrace.cli.output.Terminal;
import dev.millrace.cli.output.UserState;
import dev.millrace.cluster.archive.SinkLocker;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.server.runtime.FileDisk;
import dev.millrace.server.runtime.IoErrors;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The key for sinks' secrets in all of a user's archives. It is made when it is first needed. A cipher text is a nonce, and then AES-GCM. */
public final class BackupKey implements SinkLocker {
    private static final int KEY_BYTES = 32;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;

    private final Path file;
    private final PrintWriter err;
    private final SecureRandom random = new SecureRandom();

    public BackupKey(PrintWriter err) {
        this(UserState.file("backup.key"), err);
    }

    BackupKey(Path file, PrintWriter err) {
        this.file = file.toAbsolutePath();
        this.err = err;
    }

    /** A backup without the secrets is far better than none. */
    @Override
    public byte[] encrypt(byte[] plain) {
        try {
            if (!Files.exists(file)) {
                make();
            }
            byte[] nonce = draw(NONCE_BYTES);
            byte[] rest = cipher(Cipher.ENCRYPT_MODE, nonce).doFinal(plain);
            return ByteBuffer.allocate(nonce.length + rest.length)
                    .put(nonce)
                    .put(rest)
                    .array();
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            err.println("millrace: a sink's secret is left out of the archive, since " + file
                    + " cannot be used as its key: "
                    + (e instanceof IOException failure
                            ? IoErrors.reason(failure)
                            : "it must have 64 hexadecimal digits"));
            return new byte[0];
        }
    }

    @Override
    public Optional<byte[]> decrypt(byte[] cipherText) {
        try {
            return Optional.of(cipher(Cipher.DECRYPT_MODE, cipherText)
                    .doFinal(cipherText, NONCE_BYTES, cipherText.length - NONCE_BYTES));
        } catch (IOException | GeneralSecurityException | IllegalArgumentException notItsKey) {
            return Optional.empty();
        }
    }

    /** Names the sinks of an archive that a restore with this key would leave without their secrets. */
    public void tellOfLocked(ClusterView archived) {
        String names = archived.sinks().all().stream()
                .filter(sink -> unlock(sink.target()).isEmpty())
                .map(sink -> sink.name().written())
                .collect(Collectors.joining(", "));
        if (!names.isEmpty()) {
            err.println("millrace: the backup's key is not at " + file + ", so once restored, these sinks wait until"
                    + " CREATE OR REPLACE SINK gives them their secrets: " + Terminal.plain(names));
        }
    }

    private Cipher cipher(int mode, byte[] nonce) throws IOException, GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        byte[] key = HexFormat.of().parseHex(Files.readString(file).strip());
        cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(TAG_BITS, nonce, 0, NONCE_BYTES));
        return cipher;
    }

    /** Only its owner can read a temporary file. Unlike a rename, a link never replaces a key. */
    private void make() throws IOException {
        Path folder = Objects.requireNonNull(file.getParent());
        FileDisk.createDurably(folder);
        Path draft = Files.createTempFile(folder, "key", ".draft");
        try {
            Files.writeString(draft, HexFormat.of().formatHex(draw(KEY_BYTES)) + "\n", StandardOpenOption.SYNC);
            Files.createLink(file, draft);
            FileDisk.sync(folder);
            err.println("millrace: sinks' secrets are encrypted with the new key " + file
                    + ". Keep a copy apart from the archive");
        } catch (FileAlreadyExistsException e) {
            // Another backup has just made it.
        } finally {
            Files.delete(draft);
        }
    }

    private byte[] draw(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
