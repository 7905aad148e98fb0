package dev.millrace.cli.security;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** A cluster's own certificate authority. Every key is ECDSA on P-256, which all clients have and which signs quickly. */
final class Authority {
    private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);

    /** The longest that Apple's systems accept, even from an authority that the user trusts. */
    private static final Duration NODE_LIFE = Duration.ofDays(824);

    private static final Duration CLOCK_ALLOWANCE = Duration.ofDays(1);
    private static final int SERIAL_BITS = 127;

    /** Both are PEM. */
    record Issued(String certificate, String key) {}

    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    Authority(Path certificateFile, Path keyFile) throws IOException, GeneralSecurityException {
        certificate = new X509CertificateHolder(contentOf(certificateFile));
        key = KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(contentOf(keyFile)));
    }

    /** Its name is drawn at random, so that one browser can trust the authorities of several clusters. */
    static Issued found() throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        X500Name name = new X500Name("CN=Millrace authority %08x".formatted(new SecureRandom().nextInt()));
        X509v3CertificateBuilder draft = draft(name, name, keys.getPublic(), AUTHORITY_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return sign(draft, keys.getPrivate(), keys);
    }

    /** A node serves and dials with the one certificate. */
    Issued issue(List<String> hosts) throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        GeneralName[] names = hosts.stream().map(Authority::nameOf).toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X509v3CertificateBuilder draft = draft(
                        certificate.getSubject(), new X500Name("CN=Millrace node"), keys.getPublic(), NODE_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils()
                                .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
        return sign(draft, key, keys);
    }

    private static GeneralName nameOf(String host) {
        String bare = host.replaceAll("[\\[\\]]", "");
        boolean numeric = NetUtil.isValidIpV4Address(bare) || NetUtil.isValidIpV6Address(bare);
        return new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, bare);
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, PublicKey key, Duration life)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        BigInteger serial = new BigInteger(SERIAL_BITS, new SecureRandom());
        return new JcaX509v3CertificateBuilder(
                        issuer, serial, Date.from(now.minus(CLOCK_ALLOWANCE)), Date.from(now.plus(life)), subject, key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static Issued sign(X509v3CertificateBuilder draft, PrivateKey signer, KeyPair keys)
            throws IOException, GeneralSecurityException {
        try {
            X509CertificateHolder signed = draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer));
            return new Issued(
                    pem("CERTIFICATE", signed.getEncoded()),
                    pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static String pem(String label, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter out = new PemWriter(text)) {
            out.writeObject(new PemObject(label, content));
        }
        return text.toString();
    }

    private static byte[] contentOf(Path pem) throws IOException {
        try (PemReader in = new PemReader(Files.newBufferedReader(pem))) {
            PemObject object = in.readPemObject();
            if (object == null) {
                throw new IOException(pem + " is not a PEM file");
            }
            return object.getContent();
        }
    }
}
