package io.tidemark.systemtests;

import io.tidemark.protocol.GroupLayout;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.logging.Level;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium from {@code PATH}. Without it a test is skipped, or fails if the variable {@code CI} is true. */
final class Browser implements AutoCloseable {
    private final ChromeDriver driver;

    Browser(Path profileDirectory) throws IOException {
        File browserFile = Executables.findExecutable("chromium", "chromium", "chromium-browser", "google-chrome");
        // Selenium would choose an ephemeral port, which an outgoing connection can take before the driver binds it.
        var service = new ChromeDriverService.Builder()
                .usingDriverExecutable(Executables.findExecutable("chromium-driver", "chromedriver"))
                .usingPort(ForkPorts.findFreeRange(new GroupLayout(1, 1, 1)))
                .build();
        var options = new ChromeOptions()
                .setBinary(browserFile)
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        // Without this, a machine with no mouse reports that its pointer cannot hover.
                        "--blink-settings=primaryHoverType=2,availableHoverTypes=2",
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

    void reloadPage() {
        driver.navigate().refresh();
    }

    /** Sets the viewport, which can be narrower than the smallest window. */
    void setViewport(int width, int height) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    }

    /** Makes the page's requests whose URL matches one of the wildcard {@code patterns} fail. */
    void blockRequests(String... patterns) {
        driver.executeCdpCommand("Network.enable", Map.of());
        driver.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of(patterns)));
    }

    void movePointer(String selector) {
        new Actions(driver)
                .moveToElement(driver.findElement(By.cssSelector(selector)))
                .perform();
    }

    /** Clicks whatever is under the pointer. */
    void clickPointer() {
        new Actions(driver).click().perform();
    }

    /** Sends {@code keys} to the element that has the focus. */
    void pressKeys(CharSequence... keys) {
        new Actions(driver).sendKeys(keys).perform();
    }

    /** Returns whether the content of the first match of {@code selector} is wider than the element. */
    boolean overflowsHorizontally(String selector) {
        return (Boolean) driver.executeScript(
                "const element = document.querySelector(arguments[0]); return element.scrollWidth > element.clientWidth",
                selector);
    }

    boolean evaluateCondition(String script) {
        return (Boolean) driver.executeScript(script);
    }

    int countElements(String selector) {
        return driver.findElements(By.cssSelector(selector)).size();
    }

    void clickElement(String selector) throws Exception {
        waitForElement(selector, "is clickable", element -> {
            if (!element.isEnabled()) {
                return false;
            }
            // The driver would scroll it to an edge, where the header can cover it.
            driver.executeScript("arguments[0].scrollIntoViewIfNeeded()", element);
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
}
