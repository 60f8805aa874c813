@echo off
rem Runs a node with the given options, and restarts it when it exits. See docs/deployment.md.
:start
rem The node prints the app's link, with its token, which does not belong in a log.
call "%~dp0vikela.cmd" node %* >nul
rem Status 2 means bad options, which a restart cannot change.
if %ERRORLEVEL% equ 2 exit /b 2
rem Waits 2 s. The timeout command needs a console, which a scheduled task lacks.
ping -n 3 127.0.0.1 >nul
goto start
