package io.tidemark.server.config;

import io.tidemark.protocol.base.InvalidInputException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * Generates a private certificate authority and a P-256 certificate for each host. The authority's key is never
 * written, so nobody can issue another certificate that the cluster trusts.
 */
public final class Certificates {
    private static final X500Name AUTHORITY_NAME = new X500Name("CN=Tidemark cluster authority");
    private static final X500Name HOST_NAME = new X500Name("CN=Tidemark node");
    private static final Duration VALIDITY = Duration.ofDays(825);
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);

    private final KeyPair authorityKeys = generateKeyPair();
    private final Certificate authority;

    private Certificates() throws GeneralSecurityException, IOException, OperatorCreationException {
        authority = signCertificate(beginCertificate(AUTHORITY_NAME, authorityKeys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    /** Writes {@code ca.pem}, and {@code HOST.p12} with mode 0600 for each of {@code hosts}. */
    public static void generate(Path tlsDirectory, List<String> hosts) throws IOException {
        Files.createDirectories(tlsDirectory);
        try {
            Certificates issuer = new Certificates();
            for (String host : hosts) {
                ClusterFiles.writeSecretFile(
                        ClusterFiles.getKeyStoreFile(tlsDirectory, host), issuer.issueKeyStore(host));
            }
            ClusterFiles.writePublicFile(ClusterFiles.getAuthorityFile(tlsDirectory), issuer.formatAuthority());
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("this Java runtime cannot create P-256 certificates", e);
        }
    }

    /** Returns when the first certificate expires that a connection to {@code host} needs: one of its chain, or their issuer. */
    public static Instant readExpiry(Path tlsDirectory, String host) {
        try (InputStream authorities = Files.newInputStream(ClusterFiles.getAuthorityFile(tlsDirectory))) {
            KeyStore keyStore = KeyStore.getInstance(
                    ClusterFiles.getKeyStoreFile(tlsDirectory, host).toFile(), new char[0]);
            List<X509Certificate> chain = new ArrayList<>();
            for (String alias : Collections.list(keyStore.aliases())) {
                Stream.ofNullable(keyStore.getCertificateChain(alias))
                        .flatMap(Stream::of)
                        .map(X509Certificate.class::cast)
                        .forEach(chain::add);
            }
            // During a renewal, the file has the old authority and the new one, possibly under one name.
            CertificateFactory.getInstance("X.509").generateCertificates(authorities).stream()
                    .map(X509Certificate.class::cast)
                    .filter(issuer -> chain.stream()
                            .anyMatch(
                                    issued -> issued.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())))
                    .max(Comparator.comparing(X509Certificate::getNotAfter))
                    .ifPresent(chain::add);
            return chain.stream()
                    .map(certificate -> certificate.getNotAfter().toInstant())
                    .min(Comparator.naturalOrder())
                    .orElseThrow(() -> new KeyStoreException("the key store has no key"));
        } catch (IOException | GeneralSecurityException e) {
            throw new InvalidInputException(
                    tlsDirectory + ": cannot read the certificates of host " + host + ": " + e, e);
        }
    }

    private String formatAuthority() throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(authority);
        }
        return text.toString();
    }

    private byte[] issueKeyStore(String host) throws GeneralSecurityException, IOException, OperatorCreationException {
        KeyPair keys = generateKeyPair();
        GeneralName name = new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
        Certificate certificate = signCertificate(beginCertificate(HOST_NAME, keys.getPublic())
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth)));
        KeyStore keyStore = KeyStore.getInstance("PKCS12");
        keyStore.load(null, null);
        keyStore.setKeyEntry("node", keys.getPrivate(), new char[0], new Certificate[] {certificate, authority});
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        keyStore.store(output, new char[0]);
        return output.toByteArray();
    }

    private X509v3CertificateBuilder beginCertificate(X500Name subject, PublicKey key)
            throws GeneralSecurityException, IOException {
        Instant start = Instant.now().minus(CLOCK_SKEW);
        BigInteger serialNumber = new BigInteger(Long.SIZE * 2, new SecureRandom());
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        AUTHORITY_NAME, serialNumber, Date.from(start), Date.from(start.plus(VALIDITY)), subject, key)
                .addExtension(Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(key))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        identifiers.createAuthorityKeyIdentifier(authorityKeys.getPublic()));
    }

    private Certificate signCertificate(X509v3CertificateBuilder builder)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(builder.build(
                        new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate())));
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }
}
