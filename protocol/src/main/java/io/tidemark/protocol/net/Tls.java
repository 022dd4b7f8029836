package io.tidemark.protocol.net;

import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Builds TLS contexts from files. */
public final class Tls {
    public static final String PROTOCOL = "TLSv1.3";

    /** Also accepted from third-party programs. */
    public static final String PREVIOUS_PROTOCOL = "TLSv1.2";

    private Tls() {}

    /** Returns a context that trusts only the certificate authorities in the PEM file {@code authorityFile}. */
    public static SSLContext createClientContext(Path authorityFile) {
        return createContext(authorityFile, new KeyManager[0]);
    }

    /** Also presents the key and certificate in {@code keyStoreFile}, a PKCS #12 file with an empty password. */
    public static SSLContext createServerContext(Path authorityFile, Path keyStoreFile) {
        try (InputStream input = Files.newInputStream(keyStoreFile)) {
            KeyStore keyStore = KeyStore.getInstance("PKCS12");
            keyStore.load(input, new char[0]);
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(keyStore, new char[0]);
            return createContext(authorityFile, keys.getKeyManagers());
        } catch (IOException | GeneralSecurityException e) {
            throw new InvalidInputException(keyStoreFile + ": cannot load the TLS key store: " + e, e);
        }
    }

    private static SSLContext createContext(Path authorityFile, KeyManager[] keyManagers) {
        try (InputStream input = Files.newInputStream(authorityFile)) {
            KeyStore authorities = KeyStore.getInstance("PKCS12");
            authorities.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(authorities);
            SSLContext context = SSLContext.getInstance(PROTOCOL);
            context.init(keyManagers, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new InvalidInputException(authorityFile + ": cannot load the TLS authority certificate: " + e, e);
        }
    }
}
