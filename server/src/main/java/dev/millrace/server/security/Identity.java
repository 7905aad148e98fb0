package dev.millrace.server.security;

import dev.millrace.cluster.view.Token;
import dev.millrace.records.MillraceException;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.IoErrors;
import dev.millrace.server.runtime.StartFailure;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SNIHostName;
import org.jspecify.annotations.Nullable;

/** A node's files, checked at its start, since a mistake in them would otherwise show only as a failed handshake. */
public record Identity(
        NodeFiles files, Instant expiresAt, @Nullable Token firstToken) {
    private static final int DNS_NAME = 2;
    private static final int IP_ADDRESS = 7;

    /** Fails with {@link StartFailure}. */
    public static Identity read(Path dir, Address self) {
        checkName(self.host());
        NodeFiles files = new NodeFiles(dir);
        try (InputStream pem = Files.newInputStream(files.certificate())) {
            X509Certificate certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
            certificate.checkValidity();
            if (!names(certificate, self.host())) {
                throw new StartFailure(files.certificate() + " is not for the host " + self.host());
            }
            if (Files.getPosixFilePermissions(files.key()).contains(PosixFilePermission.OTHERS_READ)) {
                throw new StartFailure("anyone can read " + files.key() + "; run chmod 600 on it");
            }
            return new Identity(files, certificate.getNotAfter().toInstant(), firstToken(files));
        } catch (IOException e) {
            throw new StartFailure("cannot read the files of --security " + dir + ": " + IoErrors.reason(e));
        } catch (CertificateException e) {
            throw new StartFailure(files.certificate() + " is not a valid certificate now: " + e.getMessage());
        }
    }

    /** Java's TLS will not dial or verify a name that DNS's rules for hosts forbid. Fails with {@link StartFailure}. */
    public static void checkName(String host) {
        try {
            if (!NetUtil.isValidIpV6Address(host)) {
                var unused = new SNIHostName(host);
            }
        } catch (IllegalArgumentException e) {
            throw new StartFailure("TLS cannot use the host name '" + host
                    + "': it may have only letters, digits and inner hyphens, between dots");
        }
    }

    private static @Nullable Token firstToken(NodeFiles files) throws IOException {
        String hash = Files.exists(files.firstTokenHash())
                ? Files.readString(files.firstTokenHash()).strip()
                : "";
        try {
            return hash.isEmpty() ? null : Token.first(hash);
        } catch (MillraceException e) {
            throw new StartFailure(files.firstTokenHash() + " is damaged: " + e.getMessage());
        }
    }

    private static boolean names(X509Certificate certificate, String host) throws CertificateException {
        InetAddress numeric = NetUtil.createInetAddressFromIpAddressString(host);
        String wildcard = host.replaceFirst("^[^.]+", "*");
        for (List<?> entry : Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of())) {
            String name = entry.get(1).toString();
            boolean matches = numeric == null
                    ? entry.get(0).equals(DNS_NAME) && (name.equalsIgnoreCase(host) || name.equalsIgnoreCase(wildcard))
                    : entry.get(0).equals(IP_ADDRESS)
                            && numeric.equals(NetUtil.createInetAddressFromIpAddressString(name));
            if (matches) {
                return true;
            }
        }
        return false;
    }
}
