package io.tidemark.systemtests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.protocol.GroupLayout;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium from {@code PATH}. Without it a test is skipped, or fails if the variable {@code CI} is true. */
final class Browser implements AutoCloseable {
    private final ChromeDriver driver;

    Browser(Path profileDirectory) throws IOException {
        File browserFile = findExecutable("chromium", "chromium-browser", "google-chrome");
        // Selenium would choose an ephemeral port, which an outgoing connection can take before the driver binds it.
        var service = new ChromeDriverService.Builder()
                .usingDriverExecutable(findExecutable("chromedriver"))
                .usingPort(ForkPorts.findFreeRange(new GroupLayout(1, 1, 1)))
                .build();
        var options = new ChromeOptions()
                .setBinary(browserFile)
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--disable-dev-shm-usage",
                        "--window-size=1600,1100",
                        "--user-data-dir=" + profileDirectory);
        if (System.getProperty("user.name").equals("root")) {
            // Chromium does not start as root with its sandbox.
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(service, options);
    }

    void openPage(String url) {
        driver.get(url);
    }

    void clickElement(String selector) throws Exception {
        waitForElement(selector, "is clickable", element -> {
            element.click();
            return true;
        });
    }

    void typeText(String selector, String text) throws Exception {
        waitForElement(selector, "accepts text", element -> {
            element.clear();
            element.sendKeys(text);
            return true;
        });
    }

    void waitForText(String selector, String expectedText) throws Exception {
        waitForElement(
                selector, "shows " + expectedText, element -> element.getText().contains(expectedText));
    }

    String getText(String selector) {
        return driver.findElement(By.cssSelector(selector)).getText();
    }

    boolean isDisplayed(String selector) {
        return driver.findElement(By.cssSelector(selector)).isDisplayed();
    }

    /** Returns the script errors, policy violations and failed requests since the previous call. */
    List<String> takeErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .filter(entry -> entry.getLevel().equals(Level.SEVERE))
                .map(LogEntry::getMessage)
                .toList();
    }

    void saveScreenshot(Path file) throws IOException {
        Files.write(file, driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }

    private void waitForElement(String selector, String description, Predicate<WebElement> condition) throws Exception {
        TestCluster.waitUntil(selector + " " + description, () -> {
            try {
                return driver.findElements(By.cssSelector(selector)).stream()
                        .filter(WebElement::isDisplayed)
                        .anyMatch(condition);
            } catch (StaleElementReferenceException replacedByRefresh) {
                return false;
            }
        });
    }

    private static File findExecutable(String... names) {
        Optional<File> file = Stream.of(names)
                .flatMap(name -> Stream.of(System.getenv("PATH").split(File.pathSeparator))
                        .map(directory -> new File(directory, name)))
                .filter(File::canExecute)
                .findFirst();
        String message = names[0] + " is not on PATH; install the packages chromium and chromium-driver";
        assumeTrue(file.isPresent() || Boolean.parseBoolean(System.getenv("CI")), message);
        return file.orElseThrow(() -> new AssertionError(message));
    }
}
